/* The three loops behind tree.py that every request runs once for each level of the tree. */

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

static PyObject *cover(PyObject *module, PyObject *args) {
    long long at, count, end = 1LL << MAX_LEVEL;
    if (!PyArg_ParseTuple(args, "LL|L", &at, &count, &end)) return NULL;
    if (count > 0 && (!check_range(at) || !check_range(count))) return NULL;
    PyObject *nodes = PyList_New(0);
    while (nodes && count > 0 && at < end) {
        int level = 63 - __builtin_clzll(count);
        if (at && __builtin_ctzll(at) < level) level = __builtin_ctzll(at);
        PyObject *node = new_node(level, at >> level);
        if (!node || PyList_Append(nodes, node) < 0) Py_CLEAR(nodes);
        Py_XDECREF(node);
        at += 1LL << level;
        count -= 1LL << level;
    }
    return nodes;
}

static PyObject *pair_up(PyObject *module, PyObject *args) {
    PyObject *nodes;
    const char *hashes;
    Py_ssize_t length;
    if (!PyArg_ParseTuple(args, "O!y#", &PyTuple_Type, &nodes, &hashes, &length)) return NULL;
    if (length != PyTuple_GET_SIZE(nodes) * HASH) return PyErr_Format(PyExc_ValueError, "not one hash for each node");
    PyObject *tiling = PyDict_New();
    for (Py_ssize_t i = 0; tiling && i < length / HASH; i++) {
        PyObject *value = PyBytes_FromStringAndSize(hashes + i * HASH, HASH);
        if (!value || PyDict_SetItem(tiling, PyTuple_GET_ITEM(nodes, i), value) < 0) Py_CLEAR(tiling);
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
        good = PyBytes_Check(known) && PyBytes_GET_SIZE(known) == HASH;
        if (good)
            memcpy(out, PyBytes_AS_STRING(known), HASH);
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

static PyMethodDef methods[] = {
    {"cover", cover, METH_VARARGS, NULL},
    {"pair_up", pair_up, METH_VARARGS, NULL},
    {"fold", fold, METH_VARARGS, NULL},
    {NULL},
};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_tree", NULL, -1, methods};

PyMODINIT_FUNC PyInit__tree(void) { return PyModule_Create(&definition); }
