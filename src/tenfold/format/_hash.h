/* The hashes that the native modules use. */

#define Py_LIMITED_API 0x030B0000 /* So that one wheel serves every Python from 3.11 on. */
#define PY_SSIZE_T_CLEAN
#define OPENSSL_SUPPRESS_DEPRECATED /* SHA256_Init skips the provider look-up that EVP_Digest makes on every call. */
#include <Python.h>
#include <openssl/sha.h>
#include <stdlib.h>
#include <string.h>

typedef unsigned char u8;

enum { HASH = 32 };

static int is_zero(const u8 *data, size_t length) { return data[0] == 0 && memcmp(data, data + 1, length - 1) == 0; }

/* The first `keep` bytes of SHA-256(tag, a, b). `out` may be `a` or `b`. */
static void hash(u8 *out, size_t keep, u8 tag, const u8 *a, size_t a_length, const u8 *b, size_t b_length) {
    SHA256_CTX context;
    u8 digest[HASH];
    SHA256_Init(&context);
    SHA256_Update(&context, &tag, 1);
    SHA256_Update(&context, a, a_length);
    SHA256_Update(&context, b, b_length);
    SHA256_Final(digest, &context);
    memcpy(out, digest, keep);
}

/* The node of a file's tree above two adjacent hashes. */
static inline void parent(u8 *out, const u8 *pair) {
    if (is_zero(pair, 2 * HASH))
        memset(out, 0, HASH);
    else
        hash(out, HASH, 'T', pair, HASH, pair + HASH, HASH);
}

/* Reads the tuple (level, index). Raises ValueError unless a tree of that height has such a node. */
static inline int read_node(PyObject *node, int height, int *level, long long *index) {
    if (PyTuple_Check(node) && PyTuple_Size(node) == 2 && PyLong_Check(PyTuple_GetItem(node, 0)) &&
        PyLong_Check(PyTuple_GetItem(node, 1))) {
        int overflow; /* That gives -1. */
        long wanted = PyLong_AsLongAndOverflow(PyTuple_GetItem(node, 0), &overflow);
        *level = (int)wanted, *index = PyLong_AsLongLongAndOverflow(PyTuple_GetItem(node, 1), &overflow);
        if (wanted >= 0 && wanted <= height && *index >= 0 && *index < 1LL << (height - wanted)) return 1;
    }
    return PyErr_Format(PyExc_ValueError, "there is no node %R", node), 0;
}
