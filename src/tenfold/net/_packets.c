/* The loops behind packets.py: cutting a message into sealed packets, and the reverse.
 * The cipher is the caller's, from the library `cryptography`. docs/connections.md specifies every byte. */

#define Py_LIMITED_API 0x030B0000 /* So that one wheel serves every Python from 3.11 on. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <string.h>

typedef unsigned char u8;
typedef unsigned long long u64;

enum { ID = 8, NONCE = 12, TAG = 16, HEAD = 59, OVERHEAD = HEAD + TAG, DATAGRAM = 1350, UNIT = DATAGRAM - OVERHEAD };
enum { PIECE = 5 };
/* A head's numbers, in the order of a Packet's fields. The session's id follows the kind, and the nonce is last. */
enum { KIND, EPOCH, COOKIE, NUMBER, REQUEST_TAG, LENGTH, FIRST, MARK, NUMBERS };
static const int AT[NUMBERS] = {0, 9, 17, 25, 29, 37, 41, 43}, WIDTH[NUMBERS] = {1, 8, 8, 4, 8, 4, 2, 4};

static PyObject *urandom, *Packet;

static void put(u8 *head, int field, u64 value) {
    for (int i = WIDTH[field]; i--; value >>= 8) head[AT[field] + i] = (u8)value;
}

static u64 get(const u8 *head, int field) {
    u64 value = 0;
    for (int i = 0; i < WIDTH[field]; i++) value = value << 8 | head[AT[field] + i];
    return value;
}

/* Calls encrypt_into or decrypt_into, with the head as the associated data. Returns 0 on failure. */
static int cipher(PyObject *function, u8 *head, const u8 *in, Py_ssize_t in_length, u8 *out, Py_ssize_t out_length) {
    PyObject *views[] = {
        PyMemoryView_FromMemory((char *)head + HEAD - NONCE, NONCE, PyBUF_READ),
        PyMemoryView_FromMemory((char *)in, in_length, PyBUF_READ),
        PyMemoryView_FromMemory((char *)head, HEAD, PyBUF_READ),
        PyMemoryView_FromMemory((char *)out, out_length, PyBUF_WRITE),
    };
    PyObject *result = NULL;
    if (views[0] && views[1] && views[2] && views[3])
        result = PyObject_CallFunctionObjArgs(function, views[0], views[1], views[2], views[3], NULL);
    for (int i = 0; i < 4; i++) Py_XDECREF(views[i]);
    Py_XDECREF(result);
    return result != NULL;
}

/* seal(encrypt_into, session, the head's numbers..., body, start, stop, each)
 * body[start:stop] in packets of up to `each` bytes of it, end to end. `first` counts on, and only the last has the mark. */
static PyObject *seal(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    enum { BODY = 2 + NUMBERS, START, STOP, EACH, ARGUMENTS };
    if (count != ARGUMENTS) return PyErr_Format(PyExc_TypeError, "seal takes %d arguments", ARGUMENTS);
    u8 head[HEAD];
    char *session, *body;
    Py_ssize_t session_length, length;
    if (PyBytes_AsStringAndSize(args[1], &session, &session_length) || PyBytes_AsStringAndSize(args[BODY], &body, &length))
        return NULL;
    for (int field = 0; field < NUMBERS; field++) put(head, field, PyLong_AsUnsignedLongLong(args[2 + field]));
    Py_ssize_t at = PyLong_AsSsize_t(args[START]), stop = PyLong_AsSsize_t(args[STOP]), each = PyLong_AsSsize_t(args[EACH]);
    if (PyErr_Occurred()) return NULL;
    if (stop > length) stop = length;
    if (session_length != ID || at < 0 || at > stop || each < 1) return PyErr_Format(PyExc_ValueError, "no such packets");
    memcpy(head + 1, session, ID);
    Py_ssize_t packets = at == stop ? 1 : (stop - at - 1) / each + 1;
    PyObject *nonces = PyObject_CallFunction(urandom, "n", packets * NONCE);
    PyObject *sealed = nonces ? PyBytes_FromStringAndSize(NULL, stop - at + packets * OVERHEAD) : NULL;
    u8 *out = sealed ? (u8 *)PyBytes_AsString(sealed) : NULL;
    for (Py_ssize_t n = 0; sealed && n < packets; n++) {
        Py_ssize_t part = stop - at < each ? stop - at : each;
        memcpy(out, head, HEAD - NONCE);
        memcpy(out + HEAD - NONCE, PyBytes_AsString(nonces) + n * NONCE, NONCE);
        put(out, FIRST, get(head, FIRST) + n);
        if (n < packets - 1) put(out, MARK, 0);
        if (!cipher(args[0], out, (u8 *)body + at, part, out + HEAD, part + TAG)) Py_CLEAR(sealed);
        at += part, out += part + OVERHEAD;
    }
    Py_XDECREF(nonces);
    return sealed;
}

/* Whether datagrams end to end are consecutive pieces of one message. */
static int are_consecutive(const u8 *data, Py_ssize_t length) {
    for (Py_ssize_t at = DATAGRAM; at < length; at += DATAGRAM)
        if (length - at < OVERHEAD || data[0] != PIECE || memcmp(data, data + at, AT[FIRST]) ||
            get(data + at, FIRST) != get(data, FIRST) + at / DATAGRAM)
            return 0;
    return 1;
}

static PyObject *open_packets(PyObject *decrypt, u8 *data, Py_ssize_t length, int are_datagrams) {
    if (length < OVERHEAD || (are_datagrams && !are_consecutive(data, length))) Py_RETURN_NONE;
    Py_ssize_t each = are_datagrams ? DATAGRAM : length, packets = (length - 1) / each + 1;
    PyObject *body = PyBytes_FromStringAndSize(NULL, length - packets * OVERHEAD), *packet;
    if (!body) return NULL;
    for (Py_ssize_t n = 0; n < packets; n++) {
        Py_ssize_t part = (length - n * each < each ? length - n * each : each) - OVERHEAD;
        u8 *head = data + n * each, *out = (u8 *)PyBytes_AsString(body) + n * UNIT;
        if (!cipher(decrypt, head, head + HEAD, part + TAG, out, part)) return Py_DECREF(body), NULL;
    }
    if (!(packet = PyStructSequence_New((PyTypeObject *)Packet))) return Py_DECREF(body), NULL;
    PyStructSequence_SetItem(packet, NUMBERS, body);
    for (int field = 0; field < NUMBERS; field++) {
        PyObject *value = PyLong_FromUnsignedLongLong(get(data + (field == MARK ? (packets - 1) * each : 0), field));
        if (!value) return Py_DECREF(packet), NULL;
        PyStructSequence_SetItem(packet, field, value);
    }
    return packet;
}

/* unseal(decrypt_into, the error that it raises for a forgery, are_datagrams, data) */
static PyObject *unseal(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    Py_buffer data;
    if (count != 4) return PyErr_Format(PyExc_TypeError, "unseal takes 4 arguments");
    if (PyObject_GetBuffer(args[3], &data, PyBUF_SIMPLE)) return NULL;
    PyObject *packet = open_packets(args[0], data.buf, data.len, args[2] == Py_True);
    PyBuffer_Release(&data);
    if (packet || !PyErr_ExceptionMatches(args[1])) return packet;
    PyErr_Clear();
    Py_RETURN_NONE;
}

static PyStructSequence_Field fields[] = {
    {"kind"}, {"epoch"}, {"cookie"}, {"number"}, {"tag"}, {"length"}, {"first"}, {"mark"}, {"body"}, {NULL},
};
static PyStructSequence_Desc description = {"tenfold.net._packets.Packet", NULL, fields, NUMBERS + 1};
static PyMethodDef methods[] = {
    {"seal", (PyCFunction)(void *)seal, METH_FASTCALL, NULL},
    {"unseal", (PyCFunction)(void *)unseal, METH_FASTCALL, NULL},
    {NULL},
};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_packets", NULL, -1, methods};

PyMODINIT_FUNC PyInit__packets(void) {
    PyObject *os = PyImport_ImportModule("os"), *module;
    urandom = os ? PyObject_GetAttrString(os, "urandom") : NULL;
    Py_XDECREF(os);
    if (!urandom || !(Packet = (PyObject *)PyStructSequence_NewType(&description))) return NULL;
    if ((module = PyModule_Create(&definition)) && PyModule_AddObjectRef(module, "Packet", Packet)) Py_CLEAR(module);
    return module;
}
