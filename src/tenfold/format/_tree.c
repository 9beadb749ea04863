/* The loops behind tree.py that every request runs once for each level of the tree. */

#include "_hash.h"

enum { MAX_LEVEL = 40 };

/* Raises a Refusal with the Reason of this name. */
static PyObject *refuse(const char *name, const char *detail) {
    PyObject *module = PyImport_ImportModule("tenfold.format.refusal");
    PyObject *reasons = module ? PyObject_GetAttrString(module, "Reason") : NULL;
    PyObject *reason = reasons ? PyObject_GetAttrString(reasons, name) : NULL;
    PyObject *refusal = reason ? PyObject_CallMethod(module, "Refusal", "Ns", reason, detail) : NULL;
    if (refusal) PyErr_SetObject((PyObject *)Py_TYPE(refusal), refusal);
    Py_XDECREF(refusal);
    Py_XDECREF(reasons);
    Py_XDECREF(module);
    return NULL;
}

static PyObject *refuse_length(void) { return refuse("BAD_PROOF", "the proof has the wrong length"); }

static PyObject *new_node(int level, long long index) {
    PyObject *a = PyLong_FromLong(level), *b = PyLong_FromLongLong(index);
    PyObject *node = a && b ? PyTuple_Pack(2, a, b) : NULL;
    Py_XDECREF(a);
    Py_XDECREF(b);
    return node;
}

static int check_range(long long chunk) {
    if (chunk >= 0 && chunk <= 1LL << MAX_LEVEL) return 1;
    return PyErr_SetString(PyExc_ValueError, "no file has such a chunk"), 0;
}

/* The level of the largest node that starts at `at` and has at most `count` chunks. */
static int widest(long long at, long long count) {
    int level = 63 - __builtin_clzll(count);
    return at && __builtin_ctzll(at) < level ? __builtin_ctzll(at) : level;
}

static int height_of(long long chunks) { return chunks > 1 ? 64 - __builtin_clzll(chunks - 1) : 0; }

static PyObject *height(PyObject *module, PyObject *argument) {
    long long chunks = PyLong_AsLongLong(argument);
    return PyErr_Occurred() ? NULL : PyLong_FromLong(height_of(chunks));
}

/* ---- Spans ---- */

/* Returns 0 at the end and on an error, also an earlier one. */
static int next_span(PyObject *spans, long long *first, long long *count) {
    PyObject *span = PyErr_Occurred() ? NULL : PyIter_Next(spans);
    int good = span && PyArg_Parse(span, "(LL)", first, count);
    Py_XDECREF(span);
    return good;
}

static PyObject *total(PyObject *module, PyObject *argument) {
    long long first, count, sum = 0;
    PyObject *spans = PyObject_GetIter(argument);
    while (next_span(spans, &first, &count)) sum += count;
    Py_XDECREF(spans);
    return PyErr_Occurred() ? NULL : PyLong_FromLongLong(sum);
}

/* Reads the arguments (spans, chunks), and returns an iterator. */
static PyObject *spans_in(PyObject *args, long long *chunks) {
    PyObject *spans;
    return PyArg_ParseTuple(args, "OL", &spans, chunks) && check_range(*chunks) ? PyObject_GetIter(spans) : NULL;
}

static PyObject *check_spans(PyObject *module, PyObject *args) {
    long long chunks, first, count, at = 0;
    PyObject *spans = spans_in(args, &chunks);
    while (next_span(spans, &first, &count))
        if (first < at || count < 1 || count > chunks - first)
            refuse("MALFORMED", "chunks are out of order or outside the file");
        else
            at = first + count;
    Py_XDECREF(spans);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

/* Appends the fewest nodes that cover the chunks from `at` up to `stop`, except those that start from `end` on. */
static void add_cover(PyObject *nodes, long long at, long long stop, long long end) {
    if (PyErr_Occurred() || at >= stop || !check_range(at) || !check_range(stop)) return;
    for (int good = 1; good && at < stop && at < end;) {
        int level = widest(at, stop - at);
        PyObject *node = new_node(level, at >> level);
        good = node && PyList_Append(nodes, node) == 0;
        Py_XDECREF(node);
        at += 1LL << level;
    }
}

static PyObject *finished(PyObject *nodes, PyObject *spans) {
    Py_XDECREF(spans);
    if (PyErr_Occurred()) Py_CLEAR(nodes);
    return nodes;
}

static PyObject *cover(PyObject *module, PyObject *args) {
    long long at, count;
    if (!PyArg_ParseTuple(args, "LL", &at, &count)) return NULL;
    PyObject *nodes = PyList_New(0);
    if (count > 0 && check_range(at) && check_range(count)) add_cover(nodes, at, at + count, at + count);
    return finished(nodes, NULL);
}

static PyObject *inside(PyObject *module, PyObject *args) {
    long long chunks, first, count, at = 0, stop = 0;
    PyObject *spans = spans_in(args, &chunks), *nodes = spans ? PyList_New(0) : NULL;
    if (!spans) return NULL;
    while (next_span(spans, &first, &count) && check_range(first) && check_range(count)) {
        if (first > stop) add_cover(nodes, at, stop, chunks), at = first;
        stop = first + count < chunks ? first + count : chunks;
    }
    add_cover(nodes, at, stop, chunks);
    return finished(nodes, spans);
}

static PyObject *around(PyObject *module, PyObject *args) {
    long long chunks, first, count, at = 0;
    PyObject *spans = spans_in(args, &chunks), *nodes = spans ? PyList_New(0) : NULL;
    if (!spans) return NULL;
    for (; next_span(spans, &first, &count) && check_range(first) && check_range(count); at = first + count)
        add_cover(nodes, at, first, first);
    add_cover(nodes, at, 1LL << height_of(chunks), chunks);
    return finished(nodes, spans);
}

/* ---- Hashes ---- */

static void hash_leaves(u8 *out, const u8 *leaves, int level) {
    u8 pair[2 * HASH];
    if (!level) return (void)memcpy(out, leaves, HASH);
    hash_leaves(pair, leaves, level - 1);
    hash_leaves(pair + HASH, leaves + ((size_t)HASH << (level - 1)), level - 1);
    parent(out, pair);
}

static PyObject *cover_hashes(PyObject *module, PyObject *args) {
    long long at;
    const u8 *leaves;
    Py_ssize_t length;
    if (!PyArg_ParseTuple(args, "Ly#", &at, &leaves, &length) || !check_range(at)) return NULL;
    PyObject *nodes = PyDict_New();
    for (long long count = length / HASH; nodes && count > 0;) {
        int level = widest(at, count);
        u8 top[HASH];
        hash_leaves(top, leaves, level);
        PyObject *node = new_node(level, at >> level), *value = PyBytes_FromStringAndSize((const char *)top, HASH);
        if (!node || !value || PyDict_SetItem(nodes, node, value) < 0) Py_CLEAR(nodes);
        Py_XDECREF(node);
        Py_XDECREF(value);
        at += 1LL << level, count -= 1LL << level, leaves += (size_t)HASH << level;
    }
    return nodes;
}

static PyObject *unpack(PyObject *module, PyObject *args) {
    PyObject *nodes;
    const char *hashes;
    Py_ssize_t length;
    if (!PyArg_ParseTuple(args, "Oy#", &nodes, &hashes, &length)) return NULL;
    if (length != PySequence_Size(nodes) * HASH) return PyErr_Occurred() ? NULL : refuse_length();
    PyObject *tiling = PyDict_New();
    for (Py_ssize_t i = 0; tiling && i < length / HASH; i++) {
        PyObject *value = PyBytes_FromStringAndSize(hashes + i * HASH, HASH);
        PyObject *node = value ? PySequence_GetItem(nodes, i) : NULL;
        if (!node || PyDict_SetItem(tiling, node, value) < 0) Py_CLEAR(tiling);
        Py_XDECREF(node);
        Py_XDECREF(value);
    }
    return tiling;
}

static const u8 *read_hash(PyObject *value) {
    if (PyBytes_Check(value) && PyBytes_Size(value) == HASH) return (const u8 *)PyBytes_AsString(value);
    return PyErr_Format(PyExc_ValueError, "a hash has %d bytes", HASH), NULL;
}

static int hash_of(u8 *out, PyObject *tiling, int level, long long index, long long chunks) {
    if (index << level >= chunks) return memset(out, 0, HASH), 1;
    PyObject *node = new_node(level, index);
    if (!node) return 0;
    PyObject *known = PyDict_GetItemWithError(tiling, node);
    u8 pair[2 * HASH];
    int good = 0;
    if (known) {
        const u8 *value = read_hash(known);
        if ((good = value != NULL)) memcpy(out, value, HASH);
    } else if (!level) {
        if (!PyErr_Occurred()) refuse("INCOMPLETE", "a chunk is missing");
    } else if (!PyErr_Occurred() && hash_of(pair, tiling, level - 1, 2 * index, chunks) &&
               hash_of(pair + HASH, tiling, level - 1, 2 * index + 1, chunks)) {
        parent(out, pair);
        PyObject *value = PyBytes_FromStringAndSize((const char *)out, HASH);
        good = value && PyDict_SetItem(tiling, node, value) == 0;
        Py_XDECREF(value);
    }
    Py_DECREF(node);
    return good;
}

static PyObject *fold(PyObject *module, PyObject *args) {
    PyObject *tiling;
    long long chunks;
    u8 root[HASH];
    if (!PyArg_ParseTuple(args, "O!L", &PyDict_Type, &tiling, &chunks) || !check_range(chunks)) return NULL;
    if (!hash_of(root, tiling, height_of(chunks), 0, chunks)) return NULL;
    return PyBytes_FromStringAndSize((const char *)root, HASH);
}

/* ---- The root alone, which needs no object for each node on the way ---- */

typedef struct {
    long long start;
    int level;
    const u8 *hash;
} Tile;

static int by_start(const void *a, const void *b) {
    long long left = ((const Tile *)a)->start, right = ((const Tile *)b)->start;
    return (left > right) - (left < right);
}

/* Uses up tiles from left to right. Returns 0 if the next one does not start where this node does. */
static int fold_tiles(u8 *out, const Tile **next, int level, long long start, long long chunks) {
    u8 pair[2 * HASH];
    if (start >= chunks) return memset(out, 0, HASH), 1;
    if ((*next)->start != start || (*next)->level > level) return 0;
    if ((*next)->level == level) return memcpy(out, (*next)++->hash, HASH), 1;
    return fold_tiles(pair, next, level - 1, start, chunks) &&
           fold_tiles(pair + HASH, next, level - 1, start + (1LL << (level - 1)), chunks) && (parent(out, pair), 1);
}

static PyObject *root_of(PyObject *module, PyObject *args) {
    PyObject *nodes, *others = NULL, *node, *value = NULL;
    const u8 *hashes;
    Py_ssize_t length, place = 0;
    int good = 1;
    long long chunks, index;
    u8 top[HASH];
    if (!PyArg_ParseTuple(args, "O!y#L|O!", &PyList_Type, &nodes, &hashes, &length, &chunks, &PyDict_Type, &others) ||
        !check_range(chunks))
        return NULL;
    Py_ssize_t listed = PyList_Size(nodes), count = listed + (others ? PyDict_Size(others) : 0);
    if (length != listed * HASH) return refuse_length();
    Tile *tiles = PyMem_New(Tile, count + 1);
    if (!tiles) return PyErr_NoMemory();
    for (Py_ssize_t i = 0; good && i < count; i++) {
        if (i < listed)
            node = PyList_GetItem(nodes, i);
        else
            PyDict_Next(others, &place, &node, &value);
        tiles[i].hash = i < listed ? hashes + i * HASH : read_hash(value);
        if ((good = tiles[i].hash && read_node(node, MAX_LEVEL, &tiles[i].level, &index)))
            tiles[i].start = index << tiles[i].level;
    }
    if (good) {
        const Tile *next = tiles;
        qsort(tiles, count, sizeof *tiles, by_start);
        tiles[count].start = -1;
        good = fold_tiles(top, &next, height_of(chunks), 0, chunks) && next == tiles + count;
        if (!good) refuse("INCOMPLETE", "the nodes do not cover the file exactly once");
    }
    PyMem_Free(tiles);
    return good ? PyBytes_FromStringAndSize((const char *)top, HASH) : NULL;
}

/* ---- Inner nodes kept under their own hashes, in a dictionary of `children`: see peers/known_tree.py ---- */

/* A borrowed hash. NULL if it is unknown, or with an error. */
static PyObject *hash_at(PyObject *tiling, int level, long long index) {
    PyObject *node = new_node(level, index), *found = node ? PyDict_GetItemWithError(tiling, node) : NULL;
    Py_XDECREF(node);
    return found && read_hash(found) ? found : NULL;
}

/* Takes both references. Either may be NULL, with an error. */
static int put(PyObject *dictionary, PyObject *key, PyObject *value) {
    int good = key && value && PyDict_SetItem(dictionary, key, value) == 0;
    Py_XDECREF(key);
    Py_XDECREF(value);
    return good;
}

static PyObject *note_children(PyObject *module, PyObject *args) {
    PyObject *children, *tiling, *node, *own, *left, *right, *known;
    int level;
    long long index;
    if (!PyArg_ParseTuple(args, "O!O!", &PyDict_Type, &children, &PyDict_Type, &tiling)) return NULL;
    for (Py_ssize_t place = 0; PyDict_Next(tiling, &place, &node, &own);) {
        if (!read_node(node, MAX_LEVEL, &level, &index) || !read_hash(own)) return NULL;
        left = level ? hash_at(tiling, level - 1, 2 * index) : NULL;
        if (left && (known = Py_XNewRef(PyDict_GetItemWithError(children, own)))) {
            if (!PyDict_DelItem(children, own)) PyDict_SetItem(children, own, known);
            Py_DECREF(known);
        } else if (left) {
            char pair[2 * HASH] = {0};
            memcpy(pair, PyBytes_AsString(left), HASH);
            if ((right = hash_at(tiling, level - 1, 2 * index + 1))) memcpy(pair + HASH, PyBytes_AsString(right), HASH);
            if (!PyErr_Occurred()) put(children, Py_NewRef(own), PyBytes_FromStringAndSize(pair, sizeof pair));
        }
        if (PyErr_Occurred()) return NULL;
    }
    Py_RETURN_NONE;
}

/* As `hash_at`, but walks down from the nearest known node above. */
static PyObject *descend(PyObject *children, PyObject *known, int level, long long index) {
    static const char EMPTY[2 * HASH];
    PyObject *found = hash_at(known, level, index), *above;
    if (found || PyErr_Occurred() || level == MAX_LEVEL) return found;
    if (!(above = descend(children, known, level + 1, index >> 1))) return NULL;
    const char *pair = EMPTY;
    if (memcmp(PyBytes_AsString(above), EMPTY, HASH)) {
        if (!(found = PyDict_GetItemWithError(children, above)) || PyBytes_Size(found) != 2 * HASH) return NULL;
        pair = PyBytes_AsString(found);
    }
    for (int side = 0; side < 2; side++) {
        PyObject *value = PyBytes_FromStringAndSize(pair + side * HASH, HASH);
        if (!put(known, new_node(level, (index & ~1LL) + side), value)) return NULL;
        if (side == (index & 1)) found = value;
    }
    return found;
}

static PyObject *find(PyObject *module, PyObject *args) {
    PyObject *children, *known, *given, *nodes, *own;
    int level;
    long long index;
    if (!PyArg_ParseTuple(args, "O!O!O", &PyDict_Type, &children, &PyDict_Type, &known, &given)) return NULL;
    PyObject *found = (nodes = PySequence_Tuple(given)) ? PyDict_New() : NULL;
    for (Py_ssize_t i = 0; found && i < PyTuple_Size(nodes); i++) {
        PyObject *node = PyTuple_GetItem(nodes, i);
        if (!read_node(node, MAX_LEVEL, &level, &index))
            PyErr_Clear(); /* No file has it. */
        else if ((own = descend(children, known, level, index)))
            PyDict_SetItem(found, node, own);
        if (PyErr_Occurred()) Py_CLEAR(found);
    }
    Py_XDECREF(nodes);
    return found;
}

static PyMethodDef methods[] = {
    {"note_children", note_children, METH_VARARGS, NULL},
    {"find", find, METH_VARARGS, NULL},
    {"height", height, METH_O, NULL},
    {"total", total, METH_O, NULL},
    {"check_spans", check_spans, METH_VARARGS, NULL},
    {"cover", cover, METH_VARARGS, NULL},
    {"inside", inside, METH_VARARGS, NULL},
    {"around", around, METH_VARARGS, NULL},
    {"cover_hashes", cover_hashes, METH_VARARGS, NULL},
    {"unpack", unpack, METH_VARARGS, NULL},
    {"fold", fold, METH_VARARGS, NULL},
    {"root_of", root_of, METH_VARARGS, NULL},
    {NULL},
};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_tree", NULL, -1, methods};

PyMODINIT_FUNC PyInit__tree(void) { return PyModule_Create(&definition); }
