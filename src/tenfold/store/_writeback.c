/* Linux's sync_file_range and mincore, which Python's os module lacks. */

#define Py_LIMITED_API 0x030B0000 /* So that one wheel serves every Python from 3.11 on. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <errno.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

static PyObject *start(PyObject *module, PyObject *args) {
    int descriptor;
    long long offset, length;
    if (!PyArg_ParseTuple(args, "iLL", &descriptor, &offset, &length)) return NULL;
#ifdef SYNC_FILE_RANGE_WRITE
    /* Without a WAIT flag this leaves a failed write for the next fdatasync to report. */
    Py_BEGIN_ALLOW_THREADS
    (void)sync_file_range(descriptor, offset, length, SYNC_FILE_RANGE_WRITE);
    Py_END_ALLOW_THREADS
#endif
    Py_RETURN_NONE;
}

static PyObject *finish(PyObject *module, PyObject *args) {
    int descriptor, failed = 0;
    if (!PyArg_ParseTuple(args, "i", &descriptor)) return NULL;
#ifdef SYNC_FILE_RANGE_WRITE
    Py_BEGIN_ALLOW_THREADS
    failed = sync_file_range(descriptor, 0, 0, SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER);
    Py_END_ALLOW_THREADS
#endif
    if (failed && errno != ENOSYS) return PyErr_SetFromErrno(PyExc_OSError);
    Py_RETURN_NONE;
}

/* A mapping that is never touched, and serves only to ask mincore about a file. Making one costs more than asking. */

enum { WINDOW_BYTES = 1 << 28, PAGES_AT_ONCE = 256 };

static void unmap(PyObject *capsule) { munmap(PyCapsule_GetPointer(capsule, "window"), WINDOW_BYTES); }

static PyObject *window(PyObject *module, PyObject *args) {
    int descriptor;
    if (!PyArg_ParseTuple(args, "i", &descriptor)) return NULL;
    void *mapped = mmap(NULL, WINDOW_BYTES, PROT_NONE, MAP_SHARED, descriptor, 0);
    if (mapped == MAP_FAILED) Py_RETURN_NONE;
    PyObject *capsule = PyCapsule_New(mapped, "window", unmap);
    if (!capsule) munmap(mapped, WINDOW_BYTES);
    return capsule;
}

static int is_cached(char *mapped, long long offset, long long stop) {
    long long page = sysconf(_SC_PAGESIZE);
    unsigned char resident[PAGES_AT_ONCE];
    for (offset -= offset % page; offset < stop; offset += PAGES_AT_ONCE * page) {
        long long length = stop - offset < PAGES_AT_ONCE * page ? stop - offset : PAGES_AT_ONCE * page;
        if (mincore(mapped + offset, length, (void *)resident)) return 0;
        for (long long at = 0; at * page < length; at++)
            if (!(resident[at] & 1)) return 0;
    }
    return 1;
}

static PyObject *read_cached(PyObject *module, PyObject *args) {
    int descriptor;
    PyObject *capsule;
    long long offset, length;
    if (!PyArg_ParseTuple(args, "iOLL", &descriptor, &capsule, &offset, &length)) return NULL;
    char *mapped = PyCapsule_GetPointer(capsule, "window");
    if (!mapped) return NULL;
    if (offset < 0 || length < 0 || length > WINDOW_BYTES - offset || !is_cached(mapped, offset, offset + length))
        Py_RETURN_NONE;
    PyObject *data = PyBytes_FromStringAndSize(NULL, length);
    if (!data || pread(descriptor, PyBytes_AsString(data), length, offset) == length) return data;
    Py_DECREF(data);
    Py_RETURN_NONE;
}

static PyMethodDef methods[] = {
    {"start", start, METH_VARARGS, NULL},
    {"finish", finish, METH_VARARGS, NULL},
    {"window", window, METH_VARARGS, NULL},
    {"read_cached", read_cached, METH_VARARGS, NULL},
    {NULL},
};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_writeback", NULL, -1, methods};

PyMODINIT_FUNC PyInit__writeback(void) { return PyModule_Create(&definition); }
