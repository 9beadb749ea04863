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

static PyObject *is_cached(PyObject *module, PyObject *args) {
    int descriptor, cached = 0;
    long long offset, length, page = sysconf(_SC_PAGESIZE);
    if (!PyArg_ParseTuple(args, "iLL", &descriptor, &offset, &length)) return NULL;
    length += offset % page, offset -= offset % page;
    long long pages = (length + page - 1) / page;
    unsigned char *resident = PyMem_Malloc(pages);
    void *mapped = resident ? mmap(NULL, length, PROT_NONE, MAP_SHARED, descriptor, offset) : MAP_FAILED;
    if (mapped != MAP_FAILED) {
        cached = !mincore(mapped, length, (void *)resident);
        for (long long at = 0; cached && at < pages; at++) cached = resident[at] & 1;
        munmap(mapped, length);
    }
    PyMem_Free(resident);
    return PyBool_FromLong(cached);
}

static PyMethodDef methods[] = {
    {"start", start, METH_VARARGS, NULL},
    {"finish", finish, METH_VARARGS, NULL},
    {"is_cached", is_cached, METH_VARARGS, NULL},
    {NULL},
};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_writeback", NULL, -1, methods};

PyMODINIT_FUNC PyInit__writeback(void) { return PyModule_Create(&definition); }
