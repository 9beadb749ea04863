/* The loops behind tree.py that every request runs once for each level of the tree. */

#include "_hash.h"

enum { MAX_LEVEL = 40 };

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

static PyObject *cover(PyObject *module, PyObject *args) {
    long long at, count, end = 1LL << MAX_LEVEL;
    if (!PyArg_ParseTuple(args, "LL|L", &at, &count, &end)) return NULL;
    if (count > 0 && (!check_range(at) || !check_range(count))) return NULL;
    PyObject *nodes = PyList_New(0);
    while (nodes && count > 0 && at < end) {
        int level = widest(at, count);
        PyObject *node = new_node(level, at >> level);
        if (!node || PyList_Append(nodes, node) < 0) Py_CLEAR(nodes);
        Py_XDECREF(node);
        at += 1LL << level;
        count -= 1LL << level;
    }
    return nodes;
}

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

static PyObject *pair_up(PyObject *module, PyObject *args) {
    PyObject *nodes;
    const char *hashes;
    Py_ssize_t length;
    if (!PyArg_ParseTuple(args, "O!y#", &PyTuple_Type, &nodes, &hashes, &length)) return NULL;
    if (length != PyTuple_Size(nodes) * HASH) return PyErr_Format(PyExc_ValueError, "not one hash for each node");
    PyObject *tiling = PyDict_New();
    for (Py_ssize_t i = 0; tiling && i < length / HASH; i++) {
        PyObject *value = PyBytes_FromStringAndSize(hashes + i * HASH, HASH);
        if (!value || PyDict_SetItem(tiling, PyTuple_GetItem(nodes, i), value) < 0) Py_CLEAR(tiling);
        Py_XDECREF(value);
    }
    return tiling;
}

static int hash_of(u8 *out, PyObject *tiling, int level, long long index, long long chunks) {
    if (index << level >= chunks) return memset(out, 0, HASH), 1;
    PyObject *node = new_node(level, index);
    if (!node) return 0;
    PyObject *known = PyDict_GetItemWithError(tiling, node);
    u8 pair[2 * HASH];
    int good = 0;
    if (known) {
        good = PyBytes_Check(known) && PyBytes_Size(known) == HASH;
        if (good)
            memcpy(out, PyBytes_AsString(known), HASH);
        else
            PyErr_Format(PyExc_ValueError, "a hash has %d bytes", HASH);
    } else if (!level) {
        if (!PyErr_Occurred()) PyErr_Format(PyExc_LookupError, "chunk %lld is missing", index);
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
    int height;
    long long chunks;
    u8 root[HASH];
    if (!PyArg_ParseTuple(args, "O!iL", &PyDict_Type, &tiling, &height, &chunks)) return NULL;
    if (height < 0 || height > MAX_LEVEL) return PyErr_Format(PyExc_ValueError, "no file has such a tree");
    if (!hash_of(root, tiling, height, 0, chunks)) return NULL;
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

static PyObject *root(PyObject *module, PyObject *args) {
    PyObject *nodes;
    const u8 *hashes;
    Py_ssize_t length;
    int height, good = 1;
    long long chunks, index;
    u8 top[HASH];
    if (!PyArg_ParseTuple(args, "O!y#iL", &PyList_Type, &nodes, &hashes, &length, &height, &chunks)) return NULL;
    Py_ssize_t count = PyList_Size(nodes);
    if (length != count * HASH) return PyErr_Format(PyExc_ValueError, "not one hash for each node");
    if (height < 0 || height > MAX_LEVEL) return PyErr_Format(PyExc_ValueError, "no file has such a tree");
    Tile *tiles = PyMem_New(Tile, count + 1);
    if (!tiles) return PyErr_NoMemory();
    for (Py_ssize_t i = 0; good && i < count; i++) {
        tiles[i].hash = hashes + i * HASH;
        if ((good = read_node(PyList_GetItem(nodes, i), MAX_LEVEL, &tiles[i].level, &index)))
            tiles[i].start = index << tiles[i].level;
    }
    if (good) {
        const Tile *next = tiles;
        qsort(tiles, count, sizeof *tiles, by_start);
        tiles[count].start = -1;
        good = fold_tiles(top, &next, height, 0, chunks) && next == tiles + count;
        if (!good) PyErr_SetString(PyExc_LookupError, "the nodes do not cover the file exactly once");
    }
    PyMem_Free(tiles);
    return good ? PyBytes_FromStringAndSize((const char *)top, HASH) : NULL;
}

static PyMethodDef methods[] = {
    {"cover_hashes", cover_hashes, METH_VARARGS, NULL},
    {"root", root, METH_VARARGS, NULL},
    {"cover", cover, METH_VARARGS, NULL},
    {"pair_up", pair_up, METH_VARARGS, NULL},
    {"fold", fold, METH_VARARGS, NULL},
    {NULL},
};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_tree", NULL, -1, methods};

PyMODINIT_FUNC PyInit__tree(void) { return PyModule_Create(&definition); }
