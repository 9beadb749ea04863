/* The walks behind trees.py that visit every fork of a path or a tree. What a block holds stays in Python. */

#include "../format/_hash.h"

enum { MAX_LEVEL = 40 };

static PyObject *hash_name, *left_name, *right_name, *map_name, *tree_name;

static int is_fork(PyObject *tree, PyObject *fork) { return (PyObject *)Py_TYPE(tree) == fork; }

static int check_level(int level) {
    return (level >= 0 && level <= MAX_LEVEL) || (PyErr_SetString(PyExc_ValueError, "no file has such a tree"), 0);
}

static int copy_hash(u8 *out, PyObject *hashed) {
    if (PyBytes_Check(hashed) && PyBytes_Size(hashed) == HASH) return memcpy(out, PyBytes_AsString(hashed), HASH), 1;
    return PyErr_Format(PyExc_ValueError, "a hash has %d bytes", HASH), 0;
}

/* A tree's hash, which for a hole is zeros. */
static int hash_of(u8 *out, PyObject *tree) {
    if (tree == Py_None) return memset(out, 0, HASH), 1;
    PyObject *hashed = PyObject_GetAttr(tree, hash_name);
    int good = hashed && copy_hash(out, hashed);
    Py_XDECREF(hashed);
    return good;
}

/* ---- build ---- */

typedef struct {
    PyObject *fork, *mapped, *part, *tiles;
    long long chunks;
} Building;

/* Any node under a mapped tip points into the same map. */
static PyObject *mapped_part(PyObject *mapped, PyObject *tip, PyObject *hashed) {
    PyObject *map = PyObject_GetAttr(tip, map_name), *tree = map ? PyObject_GetAttr(tip, tree_name) : NULL;
    PyObject *part = tree ? PyObject_CallFunctionObjArgs(mapped, hashed, map, tree, NULL) : NULL;
    Py_XDECREF(map);
    Py_XDECREF(tree);
    return part;
}

/* `old` is the base's subtree for this node, or else its tip of level `old_level` that the node lies under. */
static PyObject *built(const Building *b, u8 *out, PyObject *old, int old_level, int level, long long index) {
    if (index << level >= b->chunks) return memset(out, 0, HASH), Py_NewRef(Py_None);
    PyObject *key = Py_BuildValue("iL", level, index);
    PyObject *tile = key ? PyDict_GetItemWithError(b->tiles, key) : NULL;
    Py_XDECREF(key);
    if (tile) {
        int kept = PyBytes_Check(tile);
        if (!(kept ? copy_hash(out, tile) : hash_of(out, tile))) return NULL;
        if (is_zero(out, HASH)) return Py_NewRef(Py_None);
        if (!kept) return Py_NewRef(tile);
        if (old_level == level && old != Py_None) {
            PyObject *hashed = PyObject_GetAttr(old, hash_name);
            int same = hashed ? PyObject_RichCompareBool(hashed, tile, Py_EQ) : -1;
            Py_XDECREF(hashed);
            if (same) return same < 0 ? NULL : Py_NewRef(old);
        }
        if ((PyObject *)Py_TYPE(old) == b->mapped) return mapped_part(b->mapped, old, tile);
        return PyObject_CallFunction(b->part, "OOiL", old, tile, level, (index << level) % (1LL << old_level));
    }
    if (PyErr_Occurred()) return NULL;
    if (!level) return PyErr_Format(PyExc_ValueError, "a delta must cover the whole file: %lld is missing", index);
    u8 pair[2 * HASH];
    PyObject *halves[2] = {NULL, NULL}, *tree = NULL;
    for (int side = 0, split = is_fork(old, b->fork); side < 2 && (!side || halves[0]); side++) {
        PyObject *half = split ? PyObject_GetAttr(old, side ? right_name : left_name) : Py_NewRef(old);
        int half_level = split ? level - 1 : old_level;
        if (half) halves[side] = built(b, pair + side * HASH, half, half_level, level - 1, 2 * index + side);
        Py_XDECREF(half);
    }
    if (halves[1]) {
        parent(out, pair);
        PyObject *hashed = PyBytes_FromStringAndSize((const char *)out, HASH);
        if (hashed && is_zero(out, HASH))
            tree = Py_NewRef(Py_None);
        else if (hashed)
            tree = PyObject_CallFunctionObjArgs(b->fork, hashed, halves[0], halves[1], NULL);
        Py_XDECREF(hashed);
    }
    Py_XDECREF(halves[0]);
    Py_XDECREF(halves[1]);
    return tree;
}

static PyObject *build(PyObject *module, PyObject *args) {
    Building b;
    PyObject *base;
    int top;
    u8 root[HASH];
    if (!PyArg_ParseTuple(args, "OOOOiLO!", &b.fork, &b.mapped, &b.part, &base, &top, &b.chunks, &PyDict_Type, &b.tiles))
        return NULL;
    return check_level(top) ? built(&b, root, base, top, top, 0) : NULL;
}

/* ---- fold ---- */

typedef struct {
    PyObject *fork, *done, *at_tip, *at_fork;
} Folding;

static PyObject *folded(const Folding *f, PyObject *tree, int level, long long index) {
    PyObject *value = PyDict_GetItemWithError(f->done, tree);
    if (value || PyErr_Occurred() || !check_level(level)) return Py_XNewRef(value);
    if (is_fork(tree, f->fork)) {
        PyObject *halves[2] = {NULL, NULL};
        for (int side = 0; side < 2 && (!side || halves[0]); side++) {
            PyObject *half = PyObject_GetAttr(tree, side ? right_name : left_name);
            if (half) halves[side] = folded(f, half, level - 1, 2 * index + side);
            Py_XDECREF(half);
        }
        if (halves[1])
            value = f->at_fork == Py_None ? Py_NewRef(Py_None)
                                          : PyObject_CallFunctionObjArgs(f->at_fork, tree, halves[0], halves[1], NULL);
        Py_XDECREF(halves[0]);
        Py_XDECREF(halves[1]);
    } else {
        PyObject *found = Py_BuildValue("OiL", tree, level, index);
        if (found) value = PyObject_CallFunctionObjArgs(f->at_tip, found, NULL);
        Py_XDECREF(found);
    }
    if (value && PyDict_SetItem(f->done, tree, value) < 0) Py_CLEAR(value);
    return value;
}

static PyObject *fold(PyObject *module, PyObject *args) {
    Folding f;
    PyObject *tree;
    int top;
    if (!PyArg_ParseTuple(args, "OO!OOOi", &f.fork, &PyDict_Type, &f.done, &f.at_tip, &f.at_fork, &tree, &top))
        return NULL;
    return folded(&f, tree, top, 0);
}

/* ---- flatten and unflatten, which a checkpoint and a cold file run for every node of a row ---- */

typedef struct {
    PyObject *fork, *mapped, *at_block, *numbers, *nodes, *maps;
} Flattening;

/* A borrowed number that counts this map among those seen. */
static PyObject *number_of_map(PyObject *maps, PyObject *map) {
    PyObject *number = PyDict_GetItemWithError(maps, map);
    if (number || PyErr_Occurred() || !(number = PyLong_FromSsize_t(PyDict_Size(maps)))) return number;
    int failed = PyDict_SetItem(maps, map, number);
    Py_DECREF(number);
    return failed ? NULL : number;
}

/* A borrowed number. */
static PyObject *flattened(const Flattening *f, PyObject *tree, int level) {
    PyObject *number = PyDict_GetItemWithError(f->numbers, tree), *node = NULL;
    if (number || PyErr_Occurred() || !check_level(level)) return number;
    int split = is_fork(tree, f->fork);
    if (split || (PyObject *)Py_TYPE(tree) == f->mapped) {
        PyObject *hashed = PyObject_GetAttr(tree, hash_name);
        PyObject *one = hashed ? PyObject_GetAttr(tree, split ? left_name : map_name) : NULL;
        PyObject *other = one ? PyObject_GetAttr(tree, split ? right_name : tree_name) : NULL;
        PyObject *first = !other ? NULL : split ? flattened(f, one, level - 1) : number_of_map(f->maps, one);
        PyObject *second = !first ? NULL : split ? Py_XNewRef(flattened(f, other, level - 1)) : PyNumber_Invert(other);
        if (second) node = split ? PyTuple_Pack(3, first, second, hashed) : PyTuple_Pack(3, hashed, first, second);
        Py_XDECREF(hashed);
        Py_XDECREF(one);
        Py_XDECREF(other);
        Py_XDECREF(second);
    } else {
        node = PyObject_CallFunction(f->at_block, "Oi", tree, level);
    }
    if (node && PyList_Append(f->nodes, node) == 0) number = PyLong_FromSsize_t(PyList_Size(f->nodes));
    Py_XDECREF(node);
    int failed = !number || PyDict_SetItem(f->numbers, tree, number);
    Py_XDECREF(number);
    return failed ? NULL : number;
}

static PyObject *flatten(PyObject *module, PyObject *args) {
    Flattening f;
    PyObject *tree;
    int top;
    if (!PyArg_ParseTuple(args, "OOOO!O!O!Oi", &f.fork, &f.mapped, &f.at_block, &PyDict_Type, &f.numbers, &PyList_Type,
                          &f.nodes, &PyDict_Type, &f.maps, &tree, &top))
        return NULL;
    return Py_XNewRef(flattened(&f, tree, top));
}

/* Borrowed, like an item of a list, where `number` is a Python int. */
static PyObject *numbered(PyObject *list, PyObject *number) {
    Py_ssize_t at = PyLong_AsSsize_t(number);
    return at == -1 && PyErr_Occurred() ? NULL : PyList_GetItem(list, at);
}

static PyObject *unflattened(PyObject *const *types, PyObject *trees, PyObject *maps, PyObject *node) {
    PyObject *first = PyList_GetItem(node, 0), *second = first ? PyList_GetItem(node, 1) : NULL;
    PyObject *third = second ? PyList_GetItem(node, 2) : NULL, *made = NULL, *tree = NULL;
    if (!third) return NULL;
    if (PyLong_Check(first)) {
        PyObject *left = numbered(trees, first), *right = left ? numbered(trees, second) : NULL;
        return right ? PyObject_CallFunctionObjArgs(types[0], third, left, right, NULL) : NULL;
    }
    long long last = PyLong_AsLongLong(third);
    if (last >= 0) {
        if ((made = PyList_AsTuple(node))) tree = PyObject_CallObject(types[2], made);
    } else if (!PyErr_Occurred() && (second = numbered(maps, second)) && (made = PyNumber_Invert(third))) {
        tree = PyObject_CallFunctionObjArgs(types[1], first, second, made, NULL);
    }
    Py_XDECREF(made);
    return tree;
}

static PyObject *unflatten(PyObject *module, PyObject *args) {
    PyObject *types[3], *nodes, *maps;
    if (!PyArg_ParseTuple(args, "OOOO!O!", types, types + 1, types + 2, &PyList_Type, &nodes, &PyList_Type, &maps))
        return NULL;
    PyObject *trees = Py_BuildValue("[O]", Py_None);
    for (Py_ssize_t at = 0; trees && at < PyList_Size(nodes); at++) {
        PyObject *tree = unflattened(types, trees, maps, PyList_GetItem(nodes, at));
        if (!tree || PyList_Append(trees, tree) < 0) Py_CLEAR(trees);
        Py_XDECREF(tree);
    }
    return trees;
}

/* ---- survey ---- */

typedef struct {
    PyObject *fork, *mapped, *seen, *maps;
    long long chunks;
} Surveying;

/* How many tips there are that have not been seen, or -1. */
static long long surveyed(const Surveying *s, PyObject *tree, int level, long long start) {
    if (tree == Py_None) return 0;
    int seen = PySet_Contains(s->seen, tree);
    if (seen) return seen < 0 ? -1 : 0;
    if (!check_level(level) || PySet_Add(s->seen, tree) < 0) return -1;
    long long tips = 0;
    for (int side = 0; is_fork(tree, s->fork) && side < 2; side++) {
        PyObject *half = check_level(level - 1) ? PyObject_GetAttr(tree, side ? right_name : left_name) : NULL;
        long long more = half ? surveyed(s, half, level - 1, start + ((long long)side << (level - 1))) : -1;
        Py_XDECREF(half);
        if (more < 0) return -1;
        tips += more;
    }
    if (is_fork(tree, s->fork)) return tips;
    if ((PyObject *)Py_TYPE(tree) != s->mapped) return 1;
    long long left = start < s->chunks ? s->chunks - start : 0, count = left < 1LL << level ? left : 1LL << level;
    PyObject *map = PyObject_GetAttr(tree, map_name), *before = map ? PyDict_GetItemWithError(s->maps, map) : NULL;
    PyObject *sum = PyErr_Occurred() ? NULL : PyLong_FromLongLong(count + (before ? PyLong_AsLongLong(before) : 0));
    int failed = !sum || PyDict_SetItem(s->maps, map, sum);
    Py_XDECREF(map);
    Py_XDECREF(sum);
    return failed ? -1 : 1;
}

static PyObject *survey(PyObject *module, PyObject *args) {
    Surveying s;
    PyObject *tree;
    int top;
    if (!PyArg_ParseTuple(args, "OOO!O!LOi", &s.fork, &s.mapped, &PySet_Type, &s.seen, &PyDict_Type, &s.maps, &s.chunks,
                          &tree, &top))
        return NULL;
    long long tips = surveyed(&s, tree, top, 0);
    return tips < 0 ? NULL : PyLong_FromLongLong(tips);
}

/* ---- locate ---- */

typedef struct {
    PyObject *fork, *mapped, *open, *tips;
    long long first, stop, chunks;
    u8 beside[2][(MAX_LEVEL + 1) * HASH]; /* A span has at most one node of each level on either side. */
    Py_ssize_t lengths[2];
} Locating;

static int located(Locating *l, PyObject *tree, int level, long long index) {
    long long start = index << level;
    int is_after = start >= l->stop, good = 1;
    if (is_after || start + (1LL << level) <= l->first) {
        if (start >= l->chunks) return 1;
        l->lengths[is_after] += HASH;
        return hash_of(l->beside[is_after] + l->lengths[is_after] - HASH, tree);
    }
    tree = (PyObject *)Py_TYPE(tree) == l->mapped ? PyObject_CallFunction(l->open, "OiL", tree, level, index)
                                                  : Py_NewRef(tree);
    if (!tree) return 0;
    if (is_fork(tree, l->fork)) {
        for (int side = 0; side < 2 && good; side++) {
            PyObject *half = check_level(level - 1) ? PyObject_GetAttr(tree, side ? right_name : left_name) : NULL;
            good = half && located(l, half, level - 1, 2 * index + side);
            Py_XDECREF(half);
        }
    } else {
        PyObject *tip = Py_BuildValue("OLL", tree, start, start + (1LL << level));
        good = tip && PyList_Append(l->tips, tip) == 0;
        Py_XDECREF(tip);
    }
    Py_DECREF(tree);
    return good;
}

static PyObject *locate(PyObject *module, PyObject *args) {
    Locating l;
    PyObject *tree, *found = NULL;
    int top;
    if (!PyArg_ParseTuple(args, "OOOOiLLL", &l.fork, &l.mapped, &l.open, &tree, &top, &l.first, &l.stop, &l.chunks))
        return NULL;
    if (l.first >= l.stop) return PyErr_Format(PyExc_ValueError, "there are no such chunks");
    l.lengths[0] = l.lengths[1] = 0;
    if (!check_level(top) || !(l.tips = PyList_New(0))) return NULL;
    if (located(&l, tree, top, 0))
        found = Py_BuildValue("y#Oy#", l.beside[0], l.lengths[0], l.tips, l.beside[1], l.lengths[1]);
    Py_DECREF(l.tips);
    return found;
}

/* Hashes the leaves of a node, and notes each largest node outside the span. `leaves` is NULL for a hole. */
static void hashed_beside(Locating *l, u8 *out, const u8 *leaves, int level, long long start, int is_noted) {
    int is_after = start >= l->stop, is_outside = is_after || start + (1LL << level) <= l->first;
    int is_inside = start >= l->first && start + (1LL << level) <= l->stop;
    u8 pair[2 * HASH];
    if (!leaves && (is_outside || is_inside)) {
        memset(out, 0, HASH);
    } else if (!level) {
        memcpy(out, leaves, HASH);
    } else {
        const u8 *right = leaves ? leaves + ((size_t)HASH << (level - 1)) : NULL;
        hashed_beside(l, pair, leaves, level - 1, start, is_outside);
        hashed_beside(l, pair + HASH, right, level - 1, start + (1LL << (level - 1)), is_outside);
        parent(out, pair);
    }
    if (is_outside && !is_noted && start < l->chunks) {
        memcpy(l->beside[is_after] + l->lengths[is_after], out, HASH);
        l->lengths[is_after] += HASH;
    }
}

static PyObject *beside(PyObject *module, PyObject *args) {
    Locating l;
    const u8 *leaves;
    Py_ssize_t length;
    long long start, end;
    u8 top[HASH];
    if (!PyArg_ParseTuple(args, "y#LLLLL", &leaves, &length, &start, &end, &l.first, &l.stop, &l.chunks)) return NULL;
    int level = start >= 0 && end > start ? __builtin_ctzll(end - start) : -1;
    if (!check_level(level)) return NULL;
    if (l.first >= l.stop || end - start != 1LL << level || (length && length != (long long)HASH << level))
        return PyErr_Format(PyExc_ValueError, "those are not the leaves of a node");
    l.lengths[0] = l.lengths[1] = 0;
    hashed_beside(&l, top, length ? leaves : NULL, level, start, 0);
    return Py_BuildValue("y#y#y#", top, (Py_ssize_t)HASH, l.beside[0], l.lengths[0], l.beside[1], l.lengths[1]);
}

static PyMethodDef methods[] = {
    {"build", build, METH_VARARGS, NULL},
    {"fold", fold, METH_VARARGS, NULL},
    {"flatten", flatten, METH_VARARGS, NULL},
    {"unflatten", unflatten, METH_VARARGS, NULL},
    {"survey", survey, METH_VARARGS, NULL},
    {"locate", locate, METH_VARARGS, NULL},
    {"beside", beside, METH_VARARGS, NULL},
    {NULL},
};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_trees", NULL, -1, methods};

PyMODINIT_FUNC PyInit__trees(void) {
    hash_name = PyUnicode_InternFromString("hash");
    left_name = PyUnicode_InternFromString("left");
    right_name = PyUnicode_InternFromString("right");
    map_name = PyUnicode_InternFromString("map");
    tree_name = PyUnicode_InternFromString("tree");
    return hash_name && left_name && right_name && map_name && tree_name ? PyModule_Create(&definition) : NULL;
}
