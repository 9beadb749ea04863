/* The loop behind cells.encode, which every sync of the log runs. The checksum is Python's zlib.crc32. */

#define Py_LIMITED_API 0x030B0000 /* So that one wheel serves every Python from 3.11 on. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <string.h>

enum { CELL = 512, CHECKSUM = 4, HEAD = 20, PAYLOAD = CELL - HEAD };

static PyObject *crc32;

static void put(char *out, unsigned long long number, int length) {
    for (int at = 0; at < length; at++) out[at] = (char)(number >> 8 * at);
}

static int seal(char *cell, unsigned seed) {
    PyObject *rest = PyBytes_FromStringAndSize(cell + CHECKSUM, CELL - CHECKSUM), *start = PyLong_FromUnsignedLong(seed);
    PyObject *sum = rest && start ? PyObject_CallFunctionObjArgs(crc32, rest, start, NULL) : NULL;
    if (sum) put(cell, PyLong_AsUnsignedLong(sum), CHECKSUM);
    Py_XDECREF(rest);
    Py_XDECREF(start);
    Py_XDECREF(sum);
    return sum != NULL;
}

static PyObject *encode(PyObject *module, PyObject *args) {
    unsigned long long tag;
    const char *data;
    Py_ssize_t size, length;
    PyObject *sector;
    if (!PyArg_ParseTuple(args, "Ky#nO", &tag, &data, &size, &length, &sector)) return NULL;
    unsigned first = sector == Py_None ? 0 : (unsigned)PyLong_AsUnsignedLongMask(sector);
    Py_ssize_t count = size ? (size + PAYLOAD - 1) / PAYLOAD : 1;
    PyObject *cells = PyErr_Occurred() ? NULL : PyBytes_FromStringAndSize(NULL, count * CELL);
    for (Py_ssize_t position = 0; cells && position < count; position++) {
        char *cell = PyBytes_AsString(cells) + position * CELL;
        Py_ssize_t left = size - position * PAYLOAD, taken = left < PAYLOAD ? left : PAYLOAD;
        put(cell + CHECKSUM, tag, 8);
        put(cell + CHECKSUM + 8, position, 4);
        put(cell + CHECKSUM + 12, length, 4);
        memcpy(cell + HEAD, data + position * PAYLOAD, taken);
        memset(cell + HEAD + taken, 0, PAYLOAD - taken);
        if (!seal(cell, sector == Py_None ? 0 : first + (unsigned)position)) Py_CLEAR(cells);
    }
    return cells;
}

static PyMethodDef methods[] = {{"encode", encode, METH_VARARGS, NULL}, {NULL}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_cells", NULL, -1, methods};

PyMODINIT_FUNC PyInit__cells(void) {
    PyObject *zlib = PyImport_ImportModule("zlib");
    crc32 = zlib ? PyObject_GetAttrString(zlib, "crc32") : NULL;
    Py_XDECREF(zlib);
    return crc32 ? PyModule_Create(&definition) : NULL;
}
