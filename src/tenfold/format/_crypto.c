/* The hash behind crypto.py. With cold caches, hashlib's way to OpenSSL takes longer than hashing a header does. */

#include "_hash.h"

static PyObject *tagged_hash(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    static const char PREFIX[] = "tenfold/1/";
    SHA256_CTX context;
    u8 digest[HASH];
    Py_ssize_t tag_length;
    Py_buffer data;
    if (count != 2) return PyErr_Format(PyExc_TypeError, "tagged_hash takes 2 arguments");
    const char *tag = PyUnicode_AsUTF8AndSize(args[0], &tag_length);
    if (!tag || PyObject_GetBuffer(args[1], &data, PyBUF_SIMPLE)) return NULL;
    SHA256_Init(&context);
    SHA256_Update(&context, PREFIX, sizeof PREFIX - 1);
    SHA256_Update(&context, tag, tag_length + 1); /* With its final zero. */
    SHA256_Update(&context, data.buf, data.len);
    SHA256_Final(digest, &context);
    PyBuffer_Release(&data);
    return PyBytes_FromStringAndSize((const char *)digest, HASH);
}

static PyMethodDef methods[] = {{"tagged_hash", (PyCFunction)(void *)tagged_hash, METH_FASTCALL, NULL}, {NULL}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_crypto", NULL, -1, methods};

PyMODINIT_FUNC PyInit__crypto(void) { return PyModule_Create(&definition); }
