/* The loops over a page's 32 slots, which a checkpoint runs for every page that it writes. See pages.py. */

#include "../format/_hash.h"

enum { SLOT_BITS = 5, SLOTS = 1 << SLOT_BITS, HEIGHT = 20, RECORD = 1475 };
typedef unsigned long long Place;
typedef Place Places[SLOTS];

/* Takes over `item`, which may be NULL after an error. */
static int append(PyObject *list, PyObject *item) {
    int good = item && PyList_Append(list, item) == 0;
    Py_XDECREF(item);
    return good;
}

static int copy_exactly(void *out, Py_ssize_t length, PyObject *source) {
    Py_buffer view;
    if (PyObject_GetBuffer(source, &view, PyBUF_SIMPLE) < 0) return 0;
    int good = view.len == length;
    if (good)
        memcpy(out, view.buf, length);
    else
        PyErr_Format(PyExc_ValueError, "a page has %d slots", SLOTS);
    PyBuffer_Release(&view);
    return good;
}

/* The tree over a page's hashes. 1 is the top, and 2n and 2n + 1 are under n. */
static PyObject *tree(PyObject *module, PyObject *args) {
    PyObject *hashes;
    const u8 *old;
    Py_ssize_t old_length;
    u8 nodes[2 * SLOTS * HASH];
    if (!PyArg_ParseTuple(args, "Oy#", &hashes, &old, &old_length)) return NULL;
    if (!copy_exactly(nodes + SLOTS * HASH, SLOTS * HASH, hashes)) return NULL;
    for (int n = SLOTS - 1; n > 0; n--) {
        const u8 *pair = nodes + 2 * n * HASH;
        if (old_length == sizeof nodes && memcmp(pair, old + 2 * n * HASH, 2 * HASH) == 0)
            memcpy(nodes + n * HASH, old + n * HASH, HASH);
        else
            parent(nodes + n * HASH, pair);
    }
    memset(nodes, 0, HASH);
    return PyBytes_FromStringAndSize((const char *)nodes, sizeof nodes);
}

/* ---- Records that are still in memory: by slot, a run's records and the offset at which slot 0 would lie ---- */

/* Borrows the writable hashes or places of a page. */
static int borrow(Py_buffer *view, PyObject *source, Py_ssize_t length) {
    if (PyObject_GetBuffer(source, view, PyBUF_WRITABLE) < 0) return 0;
    if (view->len == length) return 1;
    return PyBuffer_Release(view), PyErr_Format(PyExc_ValueError, "a page has %d slots", SLOTS), 0;
}

static PyObject *slot_numbers[SLOTS];

static PyObject *set_records(PyObject *module, PyObject *args) {
    PyObject *hashes, *places, *records, *data;
    const u8 *leaves;
    Py_ssize_t length, skip;
    int at, count;
    Py_buffer hash_view, place_view;
    if (!PyArg_ParseTuple(args, "OOO!iiSy#n", &hashes, &places, &PyDict_Type, &records, &at, &count, &data, &leaves,
                          &length, &skip))
        return NULL;
    if (at < 0 || count < 0 || count > SLOTS - at || skip < 0 || skip > length / HASH - count)
        return PyErr_Format(PyExc_ValueError, "those chunks are not in both the page and the run");
    if (!borrow(&hash_view, hashes, SLOTS * HASH)) return NULL;
    if (!borrow(&place_view, places, sizeof(Places))) return PyBuffer_Release(&hash_view), NULL;
    leaves += skip * HASH;
    memcpy((u8 *)hash_view.buf + at * HASH, leaves, count * HASH);
    memset((Place *)place_view.buf + at, 0, count * sizeof(Place));
    PyBuffer_Release(&hash_view), PyBuffer_Release(&place_view);
    PyObject *source = Py_BuildValue("On", data, (skip - at) * RECORD);
    for (int i = 0; source && i < count; i++) {
        PyObject *slot = slot_numbers[at + i];
        if (PyDict_SetItem(records, slot, source) < 0 ||
            (is_zero(leaves + i * HASH, HASH) && PyDict_DelItem(records, slot) < 0))
            Py_CLEAR(source);
    }
    if (!source) return NULL;
    Py_DECREF(source);
    Py_RETURN_NONE;
}

static PyObject *lay_out(PyObject *module, PyObject *args) {
    PyObject *records, *places, *data = NULL, *from = NULL;
    Place place;
    Py_buffer view;
    if (!PyArg_ParseTuple(args, "O!OK", &PyDict_Type, &records, &places, &place)) return NULL;
    if (!borrow(&view, places, sizeof(Places))) return NULL;
    const char *found[SLOTS];
    Py_ssize_t start = 0, count = 0, stretch = 0; /* How many of them follow each other in the last run. */
    for (int slot = 0; slot < SLOTS; slot++) {
        PyObject *source = PyDict_GetItem(records, slot_numbers[slot]);
        if (!source) continue;
        if (source != from && !PyArg_ParseTuple(source, "Sn", &data, &start)) return PyBuffer_Release(&view), NULL;
        if (start < -slot * RECORD || start > PyBytes_GET_SIZE(data) - (slot + 1) * RECORD)
            return PyBuffer_Release(&view), PyErr_Format(PyExc_ValueError, "a record lies outside its run");
        stretch = source == from ? stretch + 1 : 1, from = source;
        ((Place *)view.buf)[slot] = place + count * RECORD;
        found[count++] = PyBytes_AS_STRING(data) + start + slot * RECORD;
    }
    PyBuffer_Release(&view);
    if (count && stretch == count && count * RECORD == PyBytes_GET_SIZE(data)) return Py_NewRef(data);
    PyObject *joined = PyBytes_FromStringAndSize(NULL, count * RECORD);
    for (int i = 0; joined && i < count; i++) memcpy(PyBytes_AS_STRING(joined) + i * RECORD, found[i], RECORD);
    return joined;
}

/* A page as it is stored, without the slots after the last used one. */
static PyObject *encode(PyObject *module, PyObject *args) {
    PyObject *hashes, *page_places;
    u8 raw[SLOTS * HASH + sizeof(Places)];
    Places places;
    int used = SLOTS;
    if (!PyArg_ParseTuple(args, "OO", &hashes, &page_places)) return NULL;
    if (!copy_exactly(raw, SLOTS * HASH, hashes) || !copy_exactly(places, sizeof places, page_places)) return NULL;
    while (used && !places[used - 1]) used--;
    memcpy(raw + used * HASH, places, used * sizeof(Place));
    return PyBytes_FromStringAndSize((const char *)raw, used * (HASH + sizeof(Place)));
}

/* ---- Finding nodes of the file's tree in pages ---- */

/* The key of the page that has a node, and the node's number in that page's tree. */
static int locate(PyObject *node, long *key, int *number) {
    int level;
    long long index;
    if (!read_node(node, HEIGHT, &level, &index)) return 0;
    int width = level == HEIGHT ? 1 : SLOTS >> level % SLOT_BITS;
    *key = (1L << (HEIGHT - level) | index) / width, *number = width + index % width;
    return 1;
}

static PyObject *keys_of(PyObject *module, PyObject *args) {
    PyObject *nodes;
    if (!PyArg_ParseTuple(args, "O!", &PyList_Type, &nodes)) return NULL;
    PyObject *keys = PyDict_New();
    long key, last = 0;
    int number;
    for (Py_ssize_t i = 0; keys && i < PyList_GET_SIZE(nodes); i++, last = key) {
        if (!locate(PyList_GET_ITEM(nodes, i), &key, &number)) return Py_DECREF(keys), NULL;
        if (key == last) continue;
        PyObject *boxed = PyLong_FromLong(key);
        if (!boxed || PyDict_SetItem(keys, boxed, Py_None) < 0) Py_CLEAR(keys);
        Py_XDECREF(boxed);
    }
    return keys;
}

static PyObject *pick_one(PyObject *node, PyObject *trees) {
    long key;
    int number;
    PyObject *boxed = locate(node, &key, &number) ? PyLong_FromLong(key) : NULL;
    if (!boxed) return NULL;
    PyObject *tree = PyDict_GetItem(trees, boxed);
    Py_DECREF(boxed);
    if (!tree || !PyBytes_Check(tree) || PyBytes_GET_SIZE(tree) != 2 * SLOTS * HASH)
        return PyErr_Format(PyExc_ValueError, "no tree is given for page %ld", key);
    return PyBytes_FromStringAndSize(PyBytes_AS_STRING(tree) + number * HASH, HASH);
}

static PyObject *pick(PyObject *module, PyObject *args) {
    PyObject *nodes, *trees;
    if (!PyArg_ParseTuple(args, "O!O!", &PyList_Type, &nodes, &PyDict_Type, &trees)) return NULL;
    PyObject *hashes = PyList_New(0);
    for (Py_ssize_t i = 0; hashes && i < PyList_GET_SIZE(nodes); i++)
        if (!append(hashes, pick_one(PyList_GET_ITEM(nodes, i), trees))) Py_CLEAR(hashes);
    return hashes;
}

/* ---- Comparing the pages that two sets of trees have under one key ---- */

typedef enum { GONE, KEPT, COME, FATES } Fate;

typedef struct {
    Places *pages;
    Py_ssize_t before, count; /* The first `before` of the pages are the old ones. */
} Sides;

static int read_sides(Sides *sides, PyObject *before, PyObject *after) {
    sides->before = PyList_GET_SIZE(before);
    sides->count = sides->before + PyList_GET_SIZE(after);
    if (!(sides->pages = PyMem_New(Places, sides->count))) return PyErr_NoMemory(), 0;
    for (Py_ssize_t i = 0; i < sides->count; i++) {
        PyObject *page = i < sides->before ? PyList_GetItem(before, i) : PyList_GetItem(after, i - sides->before);
        if (!page || !copy_exactly(sides->pages[i], sizeof(Places), page)) return PyMem_Free(sides->pages), 0;
    }
    return 1;
}

static int among(const Sides *sides, int slot, Place place, Py_ssize_t first, Py_ssize_t stop) {
    while (first < stop && sides->pages[first][slot] != place) first++;
    return first < stop;
}

/* What becomes of the place in one page's slot. FATES for a hole, or if an earlier page has that place too. */
static Fate fate_of(const Sides *sides, int slot, Py_ssize_t page) {
    Place place = sides->pages[page][slot];
    if (!place || among(sides, slot, place, 0, page)) return FATES;
    if (page >= sides->before) return COME;
    return among(sides, slot, place, sides->before, sides->count) ? KEPT : GONE;
}

static int differs(const Sides *sides, int slot) {
    for (Py_ssize_t page = 0; page < sides->count; page++) {
        Fate fate = fate_of(sides, slot, page);
        if (fate == GONE || fate == COME) return 1;
    }
    return 0;
}

static PyObject *describe(const Sides *sides, int slot, long key) {
    PyObject *row = Py_BuildValue("l[][][]", key * SLOTS + slot);
    for (Py_ssize_t page = 0; row && page < sides->count; page++) {
        Fate fate = fate_of(sides, slot, page);
        if (fate == FATES) continue;
        if (!append(PyTuple_GET_ITEM(row, 1 + fate), PyLong_FromUnsignedLongLong(sides->pages[page][slot])))
            Py_CLEAR(row);
    }
    return row;
}

static PyObject *changed_slots(PyObject *module, PyObject *args) {
    PyObject *before, *after;
    int key;
    Sides sides;
    if (!PyArg_ParseTuple(args, "O!O!i", &PyList_Type, &before, &PyList_Type, &after, &key)) return NULL;
    if (!read_sides(&sides, before, after)) return NULL;
    PyObject *rows = PyList_New(0);
    for (int slot = 0; rows && slot < SLOTS; slot++)
        if (differs(&sides, slot) && !append(rows, describe(&sides, slot, key))) Py_CLEAR(rows);
    PyMem_Free(sides.pages);
    return rows;
}

static PyObject *changed_records(PyObject *module, PyObject *args) {
    PyObject *before, *after;
    unsigned char shift;
    Sides sides;
    if (!PyArg_ParseTuple(args, "O!O!b", &PyList_Type, &before, &PyList_Type, &after, &shift)) return NULL;
    if (shift >= 64) return PyErr_Format(PyExc_ValueError, "a place has 64 bits");
    if (!read_sides(&sides, before, after)) return NULL;
    PyObject *rows = PyList_New(0);
    for (Py_ssize_t page = 0; page < sides.count; page++) {
        Place pack = 0;
        int count = 0;
        for (int slot = 0; rows && slot <= SLOTS; slot++) {
            int last = slot == SLOTS;
            Fate fate = last ? FATES : fate_of(&sides, slot, page);
            if (!last && fate != GONE && fate != COME) continue;
            if (count && (last || sides.pages[page][slot] >> shift != pack)) {
                if (!append(rows, Py_BuildValue("Ki", pack, count))) Py_CLEAR(rows);
                count = 0;
            }
            if (last) break;
            pack = sides.pages[page][slot] >> shift;
            count += fate == COME ? 1 : -1;
        }
    }
    PyMem_Free(sides.pages);
    return rows;
}

static PyMethodDef methods[] = {
    {"tree", tree, METH_VARARGS, NULL},
    {"set_records", set_records, METH_VARARGS, NULL},
    {"lay_out", lay_out, METH_VARARGS, NULL},
    {"encode", encode, METH_VARARGS, NULL},
    {"keys_of", keys_of, METH_VARARGS, NULL},
    {"pick", pick, METH_VARARGS, NULL},
    {"changed_slots", changed_slots, METH_VARARGS, NULL},
    {"changed_records", changed_records, METH_VARARGS, NULL},
    {NULL},
};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_pages", NULL, -1, methods};

PyMODINIT_FUNC PyInit__pages(void) {
    for (int slot = 0; slot < SLOTS; slot++)
        if (!(slot_numbers[slot] = PyLong_FromLong(slot))) return NULL;
    return PyModule_Create(&definition);
}
