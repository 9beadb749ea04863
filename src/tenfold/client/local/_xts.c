/* OpenSSL's AES-256-XTS over the 4 KiB blocks of a scratch file. A block's tweak is its number. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <openssl/evp.h>

typedef unsigned char u8;

enum {
    KEY = 64,
    BLOCK = 4096,
    /* Below this many bytes, handing the GIL over costs more than the work. */
    THREADED = 1 << 18,
};
static const u8 HOLE[BLOCK];

static int crypt_blocks(int encrypting, const u8 *key, unsigned long long number, const u8 *in, u8 *out, size_t length) {
    EVP_CIPHER_CTX *cipher = EVP_CIPHER_CTX_new();
    int done, good = cipher && EVP_CipherInit_ex(cipher, EVP_aes_256_xts(), NULL, key, NULL, encrypting);
    for (size_t at = 0; good && at < length; at += BLOCK, number++) {
        u8 tweak[16] = {0};
        for (int i = 0; i < 8; i++) tweak[i] = (u8)(number >> 8 * i);
        if (!encrypting && !memcmp(in + at, HOLE, BLOCK))
            memset(out + at, 0, BLOCK);
        else
            good = EVP_CipherInit_ex(cipher, NULL, NULL, NULL, tweak, encrypting) &&
                   EVP_CipherUpdate(cipher, out + at, &done, in + at, BLOCK);
    }
    EVP_CIPHER_CTX_free(cipher);
    return good;
}

static PyObject *transform(int encrypting, const u8 *key, unsigned long long first, const Py_buffer *in) {
    PyObject *result = PyBytes_FromStringAndSize(NULL, in->len);
    if (!result) return NULL;
    PyThreadState *state = in->len >= THREADED ? PyEval_SaveThread() : NULL;
    int good = crypt_blocks(encrypting, key, first, in->buf, (u8 *)PyBytes_AS_STRING(result), in->len);
    if (state) PyEval_RestoreThread(state);
    if (good) return result;
    Py_DECREF(result);
    return PyErr_Format(PyExc_OSError, "OpenSSL cannot use AES-256-XTS");
}

static PyObject *call(int encrypting, PyObject *args) {
    const u8 *key;
    Py_ssize_t key_length;
    unsigned long long first;
    Py_buffer in;
    if (!PyArg_ParseTuple(args, "y#Ky*", &key, &key_length, &first, &in)) return NULL;
    PyObject *result = key_length == KEY && in.len % BLOCK == 0
                           ? transform(encrypting, key, first, &in)
                           : PyErr_Format(PyExc_ValueError, "a key has %d bytes, and a block %d", KEY, BLOCK);
    PyBuffer_Release(&in);
    return result;
}

static PyObject *py_encrypt(PyObject *module, PyObject *args) { return call(1, args); }
static PyObject *py_decrypt(PyObject *module, PyObject *args) { return call(0, args); }

static PyMethodDef methods[] = {
    {"encrypt", py_encrypt, METH_VARARGS, NULL}, {"decrypt", py_decrypt, METH_VARARGS, NULL}, {NULL}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_xts", NULL, -1, methods};

PyMODINIT_FUNC PyInit__xts(void) { return PyModule_Create(&definition); }
