/* A page in memory, and the loops that a checkpoint runs for every page that it writes. See pages.py and the stub. */

#include "../format/_hash.h"

#include <structmember.h>

enum { SLOT_BITS = 5, SLOTS = 1 << SLOT_BITS, HEIGHT = 20, RECORD = 1475, TREE = 2 * SLOTS * HASH };
typedef unsigned long long Place;

typedef struct {
    PyObject_HEAD
    int size;
    char open;          /* An editor owns it. */
    char upper;         /* An editor has gone through it to a page below. */
    uint32_t in_memory; /* A bit for each slot that has something in `below`. */
    PyObject *tree;     /* While it is open, that of the page that it was copied from. May be NULL. */
    Place places[SLOTS];
    u8 hashes[SLOTS][HASH];
    PyObject *below[SLOTS]; /* A page, or a run's records. Those are not cut up, to spare copies. */
    int starts[SLOTS];      /* Where in them the slot's record lies. */
} Page;

static PyTypeObject page_type;

#define EACH_SLOT(slot, mask) \
    for (uint32_t left = (mask), slot; left && (slot = __builtin_ctz(left), 1); left &= left - 1)

/* Takes over `item`, which may be NULL after an error. */
static int append(PyObject *list, PyObject *item) {
    int good = item && PyList_Append(list, item) == 0;
    Py_XDECREF(item);
    return good;
}

static int check_slots(int at, int count) {
    if (at >= 0 && count >= 0 && count <= SLOTS - at) return 1;
    return PyErr_Format(PyExc_ValueError, "a page has %d slots", SLOTS), 0;
}

static int check_edit(const Page *page, int at, int count) {
    if (page->open) return check_slots(at, count);
    return PyErr_Format(PyExc_ValueError, "the page is not open"), 0;
}

static Page *as_page(PyObject *object) {
    if (object && Py_IS_TYPE(object, &page_type)) return (Page *)object;
    return PyErr_Occurred() ? NULL : (Page *)PyErr_Format(PyExc_TypeError, "a page is missing");
}

static PyObject *below(const Page *page, int slot, PyTypeObject *type) {
    return page->in_memory >> slot & 1 && Py_IS_TYPE(page->below[slot], type) ? page->below[slot] : NULL;
}

/* Takes over `object`, which may be NULL. */
static void point(Page *page, int slot, Place place, PyObject *object) {
    if (page->in_memory >> slot & 1) Py_DECREF(page->below[slot]);
    page->in_memory = (page->in_memory & ~(1u << slot)) | (uint32_t)(object != NULL) << slot;
    page->places[slot] = place;
    if (object) page->below[slot] = object;
}

/* ---- Making and reading ---- */

static Page *allocate(void) {
    Page *page = PyObject_New(Page, &page_type);
    if (page) page->size = page->open = page->upper = page->in_memory = 0, page->tree = NULL;
    return page;
}

static PyObject *page_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    const u8 *raw;
    Py_ssize_t length;
    int size;
    if (!PyArg_ParseTuple(args, "y#i", &raw, &length, &size)) return NULL;
    Py_ssize_t used = length / (HASH + sizeof(Place));
    Page *page = check_slots(0, used > SLOTS ? -1 : (int)used) ? allocate() : NULL;
    if (!page) return NULL;
    page->size = size;
    memcpy(memset(page->hashes, 0, sizeof page->hashes), raw, used * HASH);
    memcpy(memset(page->places, 0, sizeof page->places), raw + used * HASH, used * sizeof(Place));
    return (PyObject *)page;
}

static void page_free(Page *page) {
    EACH_SLOT(slot, page->in_memory) Py_DECREF(page->below[slot]);
    Py_XDECREF(page->tree);
    PyObject_Free(page);
}

static PyObject *page_places(Page *page, void *unused) {
    PyObject *places = PyList_New(0);
    for (int slot = 0; places && slot < SLOTS; slot++)
        if (!append(places, PyLong_FromUnsignedLongLong(page->places[slot]))) Py_CLEAR(places);
    return places;
}

static PyObject *page_child(Page *page, PyObject *args) {
    int at;
    if (!PyArg_ParseTuple(args, "i", &at) || !check_slots(at, 1)) return NULL;
    PyObject *child = below(page, at, &page_type);
    return child ? Py_NewRef(child) : PyLong_FromUnsignedLongLong(page->places[at]);
}

static PyObject *page_hash(Page *page, PyObject *args) {
    int at;
    if (!PyArg_ParseTuple(args, "i", &at) || !check_slots(at, 1)) return NULL;
    return PyBytes_FromStringAndSize((const char *)page->hashes[at], HASH);
}

static PyObject *page_record(Page *page, PyObject *args) {
    static const char hole[RECORD];
    int at;
    if (!PyArg_ParseTuple(args, "i", &at) || !check_slots(at, 1)) return NULL;
    PyObject *run = below(page, at, &PyBytes_Type);
    return PyBytes_FromStringAndSize(run ? PyBytes_AS_STRING(run) + page->starts[at] : hole, RECORD);
}

/* The tree over a page's hashes: 1 is the top, and 2n and 2n + 1 are under n. Only changed paths are hashed. */
static int hash_page(Page *page, u8 *top, int keep) {
    u8 nodes[2 * SLOTS][HASH];
    const u8 *old = page->tree ? (const u8 *)PyBytes_AS_STRING(page->tree) : NULL;
    memcpy(nodes[SLOTS], page->hashes, sizeof page->hashes);
    for (int n = SLOTS - 1; n > 0; n--) {
        const u8 *pair = (const u8 *)nodes + 2 * n * HASH;
        if (old && memcmp(pair, old + 2 * n * HASH, 2 * HASH) == 0)
            memcpy(nodes[n], old + n * HASH, HASH);
        else
            parent(nodes[n], pair);
    }
    memset(nodes[0], 0, HASH);
    memcpy(top, nodes[1], HASH);
    Py_XSETREF(page->tree, keep ? PyBytes_FromStringAndSize((const char *)nodes, TREE) : NULL);
    return !keep || page->tree;
}

/* ---- Editing ---- */

static PyObject *page_opened(Page *page, PyObject *unused) {
    Page *copy = allocate();
    if (!copy) return NULL;
    copy->open = 1, copy->in_memory = page->in_memory, copy->tree = Py_XNewRef(page->tree);
    memcpy(copy->places, page->places, sizeof page->places);
    memcpy(copy->hashes, page->hashes, sizeof page->hashes);
    EACH_SLOT(slot, page->in_memory) {
        copy->below[slot] = Py_NewRef(page->below[slot]);
        copy->starts[slot] = page->starts[slot];
    }
    return (PyObject *)copy;
}

static PyObject *page_open(Page *page, PyObject *args) {
    static Page nothing;
    int key;
    PyObject *cache;
    if (!PyArg_ParseTuple(args, "iO!", &key, &PyDict_Type, &cache) || !check_edit(page, 0, 0)) return NULL;
    for (int shift = key > 0 ? 31 - __builtin_clz(key) : -1; shift >= 0; shift -= SLOT_BITS) {
        int at = key >> shift & (SLOTS - 1);
        Page *child = (Page *)below(page, at, &page_type);
        if (!child && page->places[at]) {
            PyObject *place = PyLong_FromUnsignedLongLong(page->places[at]);
            PyObject *cached = place ? PyDict_GetItem(cache, place) : NULL;
            if (!cached) return place;
            Py_DECREF(place);
            if (!(child = as_page(cached))) return NULL;
        }
        if (!child || !child->open) {
            if (!(child = (Page *)page_opened(child ? child : &nothing, NULL))) return NULL;
            point(page, at, 0, (PyObject *)child);
        }
        page->upper = 1, page = child;
    }
    return Py_NewRef(page);
}

static PyObject *page_set(Page *page, PyObject *args) {
    int at;
    const u8 *top;
    Py_ssize_t length;
    PyObject *child;
    if (!PyArg_ParseTuple(args, "iy#O", &at, &top, &length, &child) || !check_edit(page, at, 1)) return NULL;
    if (length != HASH) return PyErr_Format(PyExc_ValueError, "a hash has %d bytes", HASH);
    int in_memory = Py_IS_TYPE(child, &page_type);
    Place place = in_memory ? 0 : PyLong_AsUnsignedLongLong(child);
    if (PyErr_Occurred()) return NULL;
    memcpy(page->hashes[at], top, HASH);
    point(page, at, place, in_memory ? Py_NewRef(child) : NULL);
    Py_RETURN_NONE;
}

static PyObject *page_set_records(Page *page, PyObject *args) {
    PyObject *run;
    const u8 *leaves;
    Py_ssize_t length;
    int at, count, skip;
    if (!PyArg_ParseTuple(args, "iiO!y#i", &at, &count, &PyBytes_Type, &run, &leaves, &length, &skip)) return NULL;
    if (!check_edit(page, at, count)) return NULL;
    Py_ssize_t chunks = length / HASH;
    if (skip < 0 || skip > chunks - count || PyBytes_GET_SIZE(run) != chunks * RECORD || chunks > INT_MAX / RECORD)
        return PyErr_Format(PyExc_ValueError, "those chunks are not in the run");
    for (int slot = at; slot < at + count; slot++, skip++) {
        memcpy(page->hashes[slot], leaves + skip * HASH, HASH);
        point(page, slot, 0, is_zero(page->hashes[slot], HASH) ? NULL : Py_NewRef(run));
        page->starts[slot] = skip * RECORD;
    }
    Py_RETURN_NONE;
}

/* ---- Closing what was edited, and laying it out for a pack ---- */

typedef struct {
    Place place;
    PyObject *frame, *cache, *pieces;
    int pages_left;
} Output;

static int emit(Output *out, PyObject *piece) {
    if (piece) out->place += PyBytes_GET_SIZE(piece);
    return append(out->pieces, piece);
}

static PyObject *joined_records(const Page *page) {
    PyObject *run = page->below[__builtin_ctz(page->in_memory)];
    int length = 0, whole = 1;
    EACH_SLOT(slot, page->in_memory) {
        if (!below(page, slot, &PyBytes_Type)) return PyErr_Format(PyExc_ValueError, "a page below is not on disk");
        whole &= page->below[slot] == run && page->starts[slot] == length;
        length += RECORD;
    }
    if (whole && length == PyBytes_GET_SIZE(run)) return Py_NewRef(run);
    PyObject *joined = PyBytes_FromStringAndSize(NULL, length);
    char *to = joined ? PyBytes_AS_STRING(joined) : NULL;
    EACH_SLOT(slot, joined ? page->in_memory : 0) {
        memcpy(to, PyBytes_AS_STRING(page->below[slot]) + page->starts[slot], RECORD);
        to += RECORD;
    }
    return joined;
}

/* Any records that a page holds, and then the page, without the slots after the last used one. 0 on failure. */
static Place lay_out(Page *page, Output *out) {
    Place place = out->place;
    if (page->in_memory && !emit(out, joined_records(page))) return 0;
    EACH_SLOT(slot, page->in_memory) point(page, slot, place, NULL), place += RECORD;
    u8 raw[sizeof page->hashes + sizeof page->places];
    Py_ssize_t used = SLOTS;
    while (used && !page->places[used - 1]) used--;
    memcpy(raw, page->hashes, used * HASH);
    memcpy(raw + used * HASH, page->places, used * sizeof(Place));
    PyObject *boxed = PyLong_FromUnsignedLongLong(place);
    Py_ssize_t length = used * (HASH + sizeof(Place));
    PyObject *blob = boxed ? PyObject_CallFunction(out->frame, "Oy#", boxed, raw, length) : NULL;
    if (blob && !PyBytes_Check(blob)) Py_SETREF(blob, PyErr_Format(PyExc_TypeError, "a blob is bytes"));
    int good = emit(out, blob) && PyObject_SetItem(out->cache, boxed, (PyObject *)page) == 0;
    Py_XDECREF(boxed);
    page->size = (int)(out->place - place);
    out->pages_left--;
    return good ? place : 0;
}

/* From the bottom up. Without `out`, the pages stay in memory. */
static int close_below(Page *page, Output *out) {
    EACH_SLOT(slot, page->in_memory) {
        Page *child = (Page *)below(page, slot, &page_type);
        if (!child || !child->open) continue;
        if (child->upper && !close_below(child, out)) return 0;
        if (out && !out->pages_left) break;
        /* There are too many segments on disk to keep their trees. */
        if (!hash_page(child, page->hashes[slot], !out || child->upper)) return 0;
        child->open = 0;
        if (is_zero(page->hashes[slot], HASH)) {
            point(page, slot, 0, NULL);
        } else if (out) {
            Place place = lay_out(child, out);
            if (!place) return 0;
            point(page, slot, place, NULL);
        }
    }
    return 1;
}

static PyObject *page_close_below(Page *page, PyObject *unused) {
    return check_edit(page, 0, 0) && close_below(page, NULL) ? Py_NewRef(Py_None) : NULL;
}

static PyObject *page_lay_out_below(Page *page, PyObject *args) {
    Output out;
    if (!PyArg_ParseTuple(args, "KOOi", &out.place, &out.frame, &out.cache, &out.pages_left)) return NULL;
    out.pieces = check_edit(page, 0, 0) ? PyList_New(0) : NULL;
    if (out.pieces && !close_below(page, &out)) Py_CLEAR(out.pieces);
    return out.pieces;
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

static PyObject *pick_one(PyObject *node, PyObject *pages) {
    long key;
    int number;
    u8 top[HASH];
    PyObject *boxed = locate(node, &key, &number) ? PyLong_FromLong(key) : NULL;
    Page *page = boxed ? as_page(PyDict_GetItem(pages, boxed)) : NULL;
    Py_XDECREF(boxed);
    if (!page || ((page->open || !page->tree) && !hash_page(page, top, 1))) return NULL;
    return PyBytes_FromStringAndSize(PyBytes_AS_STRING(page->tree) + number * HASH, HASH);
}

static PyObject *pick(PyObject *module, PyObject *args) {
    PyObject *nodes, *pages;
    if (!PyArg_ParseTuple(args, "O!O!", &PyList_Type, &nodes, &PyDict_Type, &pages)) return NULL;
    PyObject *hashes = PyList_New(0);
    for (Py_ssize_t i = 0; hashes && i < PyList_GET_SIZE(nodes); i++)
        if (!append(hashes, pick_one(PyList_GET_ITEM(nodes, i), pages))) Py_CLEAR(hashes);
    return hashes;
}

/* ---- Comparing the pages that two sets of trees have under one key ---- */

typedef enum { GONE, KEPT, COME, FATES } Fate;

typedef struct {
    const Place **pages;
    Py_ssize_t before, count; /* The first `before` of the pages are the old ones. */
} Sides;

static int read_sides(Sides *sides, PyObject *before, PyObject *after) {
    sides->before = PyList_GET_SIZE(before);
    sides->count = sides->before + PyList_GET_SIZE(after);
    if (!(sides->pages = PyMem_New(const Place *, sides->count))) return PyErr_NoMemory(), 0;
    for (Py_ssize_t i = 0; i < sides->count; i++) {
        Page *page = as_page(i < sides->before ? PyList_GetItem(before, i) : PyList_GetItem(after, i - sides->before));
        if (!page) return PyMem_Free(sides->pages), 0;
        sides->pages[i] = page->places;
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

#define METHOD(name, flags) {#name, (PyCFunction)page_##name, flags, NULL}
static PyMethodDef page_methods[] = {
    METHOD(child, METH_VARARGS),       METHOD(hash, METH_VARARGS),       METHOD(record, METH_VARARGS),
    METHOD(opened, METH_NOARGS),       METHOD(open, METH_VARARGS),       METHOD(set, METH_VARARGS),
    METHOD(set_records, METH_VARARGS), METHOD(close_below, METH_NOARGS), METHOD(lay_out_below, METH_VARARGS),
    {NULL},
};
static PyGetSetDef page_properties[] = {{"places", (getter)page_places}, {NULL}};
static PyMemberDef page_members[] = {{"size", T_INT, offsetof(Page, size), READONLY, NULL}, {NULL}};
static PyTypeObject page_type = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "tenfold.store._pages.Page",
    .tp_basicsize = sizeof(Page),
    .tp_new = page_new,
    .tp_dealloc = (destructor)page_free,
    .tp_methods = page_methods,
    .tp_getset = page_properties,
    .tp_members = page_members,
};
static PyMethodDef methods[] = {
    {"keys_of", keys_of, METH_VARARGS, NULL},
    {"pick", pick, METH_VARARGS, NULL},
    {"changed_slots", changed_slots, METH_VARARGS, NULL},
    {"changed_records", changed_records, METH_VARARGS, NULL},
    {NULL},
};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_pages", NULL, -1, methods};

PyMODINIT_FUNC PyInit__pages(void) {
    PyObject *module = PyModule_Create(&definition);
    if (module && PyModule_AddType(module, &page_type) < 0) Py_CLEAR(module);
    return module;
}
