/* The loops behind packets.py: cutting a message into sealed packets, and the reverse.
 * docs/format.md specifies every byte. */

#define Py_LIMITED_API 0x030B0000 /* So that one wheel serves every Python from 3.11 on. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <openssl/err.h>
#include <openssl/evp.h>
#include <string.h>
#include <structmember.h>
#ifdef __linux__
#include <sys/syscall.h>
#include <unistd.h>
#endif

typedef unsigned char u8;
typedef unsigned long long u64;

enum { KEY = 32, ID = 8, NONCE = 12, TAG = 16, HEAD = 59, OVERHEAD = HEAD + TAG, DATAGRAM = 1350, UNIT = DATAGRAM - OVERHEAD };
enum { PIECE = 5, ANY = 1 << 29, NONCES_AT_ONCE = 20 };
/* A head's numbers, in the order of a Packet's fields. The session's id follows the kind, and the nonce is last. */
enum { KIND, EPOCH, COOKIE, NUMBER, REQUEST_TAG, LENGTH, FIRST, MARK, NUMBERS };
static const int AT[NUMBERS] = {0, 9, 17, 25, 29, 37, 41, 43}, WIDTH[NUMBERS] = {1, 8, 8, 4, 8, 4, 2, 4};

static PyObject *urandom, *AESGCM, *InvalidTag, *PacketType;

/* Not a named tuple, whose fields the interpreter reads several times more slowly. The body follows the numbers. */
typedef struct {
    PyObject_HEAD
    PyObject *fields[NUMBERS + 1];
} Packet;

static void free_packet(PyObject *packet) {
    for (int field = 0; field <= NUMBERS; field++) Py_XDECREF(((Packet *)packet)->fields[field]);
    PyObject_Free(packet);
    Py_DECREF(PacketType);
}

/* Fresh from the system each time, since a copy of the process would repeat a buffer. Returns 0 with an error. */
static int draw(void *out, Py_ssize_t length) {
#ifdef SYS_getrandom
    if (syscall(SYS_getrandom, out, length, 0) == length) return 1;
#endif
    PyObject *drawn = PyObject_CallFunction(urandom, "n", length);
    if (drawn) memcpy(out, PyBytes_AsString(drawn), length);
    Py_XDECREF(drawn);
    return drawn != NULL;
}

static PyObject *new_tag(PyObject *module, PyObject *unused) {
    u64 tag;
    return draw(&tag, sizeof tag) ? PyLong_FromUnsignedLongLong(tag) : NULL;
}

static void put(u8 *head, int field, u64 value) {
    for (int i = WIDTH[field]; i--; value >>= 8) head[AT[field] + i] = (u8)value;
}

static u64 get(const u8 *head, int field) {
    u64 value = 0;
    for (int i = 0; i < WIDTH[field]; i++) value = value << 8 | head[AT[field] + i];
    return value;
}

/* AES-256-GCM, one way. A datagram goes straight to OpenSSL, since the way through `cryptography` would cost more than
 * the cipher. Longer packets do take that way, because its own OpenSSL may be newer, and twice as fast. */
typedef struct {
    EVP_CIPHER_CTX *context;
    PyObject *key, *into;
    int seals;
} Cipher;

static void free_cipher(PyObject *capsule) {
    Cipher *cipher = PyCapsule_GetPointer(capsule, NULL);
    EVP_CIPHER_CTX_free(cipher->context);
    Py_XDECREF(cipher->key);
    Py_XDECREF(cipher->into);
    PyMem_Free(cipher);
}

static PyObject *new_cipher(PyObject *module, PyObject *args) {
    PyObject *key, *capsule;
    int seals;
    if (!PyArg_ParseTuple(args, "Sp", &key, &seals)) return NULL;
    if (PyBytes_Size(key) != KEY) return PyErr_Format(PyExc_ValueError, "a key has %d bytes", KEY);
    Cipher *cipher = PyMem_New(Cipher, 1);
    if (!cipher || !(capsule = PyCapsule_New(cipher, NULL, free_cipher))) return PyMem_Free(cipher), PyErr_NoMemory();
    *cipher = (Cipher){EVP_CIPHER_CTX_new(), Py_NewRef(key), NULL, seals};
    if (cipher->context && EVP_CipherInit_ex(cipher->context, EVP_aes_256_gcm(), NULL, (u8 *)PyBytes_AsString(key), NULL, seals))
        return capsule;
    return Py_DECREF(capsule), PyErr_Format(PyExc_RuntimeError, "OpenSSL has no AES-256-GCM");
}

/* Seals or opens `length` bytes of plaintext, with the head as the associated data. Returns 0 with an error. */
static int apply(Cipher *cipher, u8 *head, const u8 *in, u8 *out, Py_ssize_t length) {
    int seals = cipher->seals, done;
    if (length <= UNIT) {
        EVP_CIPHER_CTX *context = cipher->context;
        if (EVP_CipherInit_ex(context, NULL, NULL, NULL, head + HEAD - NONCE, seals) &&
            (seals || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, TAG, (u8 *)in + length) > 0) &&
            EVP_CipherUpdate(context, NULL, &done, head, HEAD) && EVP_CipherUpdate(context, out, &done, in, (int)length) &&
            EVP_CipherFinal_ex(context, out + length, &done) > 0 &&
            (!seals || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, TAG, out + length) > 0))
            return 1;
        ERR_clear_error(); /* Python's own modules read the same queue. */
        return PyErr_SetNone(seals ? PyExc_RuntimeError : InvalidTag), 0;
    }
    if (!cipher->into) {
        PyObject *made = PyObject_CallFunctionObjArgs(AESGCM, cipher->key, NULL);
        cipher->into = made ? PyObject_GetAttrString(made, seals ? "encrypt_into" : "decrypt_into") : NULL;
        Py_XDECREF(made);
        if (!cipher->into) return 0;
    }
    PyObject *views[] = {
        PyMemoryView_FromMemory((char *)head + HEAD - NONCE, NONCE, PyBUF_READ),
        PyMemoryView_FromMemory((char *)in, length + (seals ? 0 : TAG), PyBUF_READ),
        PyMemoryView_FromMemory((char *)head, HEAD, PyBUF_READ),
        PyMemoryView_FromMemory((char *)out, length + (seals ? TAG : 0), PyBUF_WRITE),
    };
    PyObject *result = NULL;
    if (views[0] && views[1] && views[2] && views[3])
        result = PyObject_CallFunctionObjArgs(cipher->into, views[0], views[1], views[2], views[3], NULL);
    for (int i = 0; i < 4; i++) Py_XDECREF(views[i]);
    Py_XDECREF(result);
    return result != NULL;
}

/* body[at:stop] in packets of up to `each` bytes of it, end to end. `first` counts on, and only the last has the mark. */
static PyObject *cut(PyObject *capsule, const char *session, Py_ssize_t session_length, const u64 *numbers,
                     const char *body, Py_ssize_t at, Py_ssize_t stop, Py_ssize_t each) {
    u8 head[HEAD], nonces[NONCES_AT_ONCE][NONCE];
    Cipher *cipher = PyCapsule_GetPointer(capsule, NULL);
    if (!cipher) return NULL;
    if (session_length != ID || at < 0 || at > stop) return PyErr_Format(PyExc_ValueError, "no such packets");
    for (int field = 0; field < NUMBERS; field++) put(head, field, numbers[field]);
    memcpy(head + 1, session, ID);
    Py_ssize_t packets = at == stop ? 1 : (stop - at - 1) / each + 1;
    PyObject *sealed = PyBytes_FromStringAndSize(NULL, stop - at + packets * OVERHEAD);
    if (!sealed) return NULL;
    u8 *out = (u8 *)PyBytes_AsString(sealed);
    for (Py_ssize_t n = 0; n < packets; n++) {
        Py_ssize_t part = Py_MIN(stop - at, each), nonce = n % NONCES_AT_ONCE;
        if (!nonce && !draw(nonces, Py_MIN(packets - n, NONCES_AT_ONCE) * NONCE)) return Py_DECREF(sealed), NULL;
        memcpy(out, head, HEAD - NONCE);
        memcpy(out + HEAD - NONCE, nonces[nonce], NONCE);
        put(out, FIRST, get(head, FIRST) + n);
        if (n < packets - 1) put(out, MARK, 0);
        if (!apply(cipher, out, (u8 *)body + at, out + HEAD, part)) return Py_DECREF(sealed), NULL;
        at += part, out += part + OVERHEAD;
    }
    return sealed;
}

static Py_ssize_t bytes_to(PyObject *units, const char *edge) {
    PyObject *unit = PyObject_GetAttrString(units, edge);
    Py_ssize_t number = unit ? PyLong_AsSsize_t(unit) : 0;
    Py_XDECREF(unit);
    return number < 0 || number > ANY / UNIT ? ANY : number * UNIT;
}

static PyObject *seal(PyObject *module, PyObject *args, PyObject *keywords) {
    static char *names[] = {"", "", "kind", "epoch", "cookie", "number", "tag", "body", "length", "first", "mark", NULL};
    PyObject *cipher;
    const char *session, *body = "";
    Py_ssize_t session_length, length = 0;
    u64 n[NUMBERS] = {0};
    if (!PyArg_ParseTupleAndKeywords(args, keywords, "Oy#KKK|KKy#KKK", names, &cipher, &session, &session_length,
                                     n + KIND, n + EPOCH, n + COOKIE, n + NUMBER, n + REQUEST_TAG, &body, &length,
                                     n + LENGTH, n + FIRST, n + MARK))
        return NULL;
    return cut(cipher, session, session_length, n, body, 0, length, ANY);
}

static PyObject *pieces(PyObject *module, PyObject *args) {
    PyObject *cipher, *units = NULL;
    const char *session, *body;
    Py_ssize_t session_length, length;
    int by_stream = 0;
    u64 n[NUMBERS] = {PIECE};
    if (!PyArg_ParseTuple(args, "Oy#KKKKy#|OKp", &cipher, &session, &session_length, n + EPOCH, n + COOKIE, n + NUMBER,
                          n + REQUEST_TAG, &body, &length, &units, n + MARK, &by_stream))
        return NULL;
    Py_ssize_t at = units ? bytes_to(units, "start") : 0, stop = units && !PyErr_Occurred() ? bytes_to(units, "stop") : length;
    if (PyErr_Occurred()) return NULL;
    n[LENGTH] = length, n[FIRST] = at / UNIT;
    return cut(cipher, session, session_length, n, body, at, stop < length ? stop : length, by_stream ? ANY : UNIT);
}

/* Whether datagrams end to end are consecutive pieces of one message. */
static int are_consecutive(const u8 *data, Py_ssize_t length) {
    for (Py_ssize_t at = DATAGRAM; at < length; at += DATAGRAM)
        if (length - at < OVERHEAD || data[0] != PIECE || memcmp(data, data + at, AT[FIRST]) ||
            get(data + at, FIRST) != get(data, FIRST) + at / DATAGRAM)
            return 0;
    return 1;
}

static PyObject *open_packets(Cipher *cipher, u8 *data, Py_ssize_t length, int are_datagrams) {
    if (length < OVERHEAD || (are_datagrams && !are_consecutive(data, length))) Py_RETURN_NONE;
    Py_ssize_t each = are_datagrams ? DATAGRAM : length, packets = (length - 1) / each + 1;
    PyObject *body = PyBytes_FromStringAndSize(NULL, length - packets * OVERHEAD);
    if (!body) return NULL;
    for (Py_ssize_t n = 0; n < packets; n++) {
        Py_ssize_t part = (length - n * each < each ? length - n * each : each) - OVERHEAD;
        u8 *head = data + n * each, *out = (u8 *)PyBytes_AsString(body) + n * UNIT;
        if (!apply(cipher, head, head + HEAD, out, part)) return Py_DECREF(body), NULL;
    }
    Packet *packet = (Packet *)PyType_GenericAlloc((PyTypeObject *)PacketType, 0);
    if (!packet) return Py_DECREF(body), NULL;
    packet->fields[NUMBERS] = body;
    for (int field = 0; field < NUMBERS; field++) {
        u64 value = get(data + (field == MARK ? (packets - 1) * each : 0), field);
        if (!(packet->fields[field] = PyLong_FromUnsignedLongLong(value))) return Py_DECREF((PyObject *)packet), NULL;
    }
    return (PyObject *)packet;
}

/* unseal(cipher, are_datagrams, data) */
static PyObject *unseal(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    Py_buffer data;
    if (count != 3) return PyErr_Format(PyExc_TypeError, "unseal takes 3 arguments");
    Cipher *cipher = PyCapsule_GetPointer(args[0], NULL);
    if (!cipher || PyObject_GetBuffer(args[2], &data, PyBUF_SIMPLE)) return NULL;
    PyObject *packet = open_packets(cipher, data.buf, data.len, args[1] == Py_True);
    PyBuffer_Release(&data);
    if (packet || !PyErr_ExceptionMatches(InvalidTag)) return packet;
    PyErr_Clear();
    Py_RETURN_NONE;
}

#define FIELD(name, field) {name, T_OBJECT_EX, offsetof(Packet, fields) + field * sizeof(PyObject *), READONLY}
static PyMemberDef members[] = {
    FIELD("kind", KIND), FIELD("epoch", EPOCH), FIELD("cookie", COOKIE), FIELD("number", NUMBER), FIELD("tag", REQUEST_TAG),
    FIELD("length", LENGTH), FIELD("first", FIRST), FIELD("mark", MARK), FIELD("body", NUMBERS), {NULL},
};
static PyType_Slot slots[] = {{Py_tp_members, members}, {Py_tp_dealloc, (void *)free_packet}, {0}};
static PyType_Spec specification = {
    "tenfold.net._packets.Packet", sizeof(Packet), 0, Py_TPFLAGS_DEFAULT | Py_TPFLAGS_DISALLOW_INSTANTIATION, slots,
};
static PyMethodDef methods[] = {
    {"seal", (PyCFunction)(void *)seal, METH_VARARGS | METH_KEYWORDS, NULL},
    {"new_cipher", new_cipher, METH_VARARGS, NULL},
    {"new_tag", new_tag, METH_NOARGS, NULL},
    {"pieces", pieces, METH_VARARGS, NULL},
    {"unseal", (PyCFunction)(void *)unseal, METH_FASTCALL, NULL},
    {NULL},
};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_packets", NULL, -1, methods};

static PyObject *import_from(const char *name, const char *attribute) {
    PyObject *module = PyImport_ImportModule(name), *found = module ? PyObject_GetAttrString(module, attribute) : NULL;
    Py_XDECREF(module);
    return found;
}

PyMODINIT_FUNC PyInit__packets(void) {
    PyObject *module;
    if (!(urandom = import_from("os", "urandom")) || !(InvalidTag = import_from("cryptography.exceptions", "InvalidTag")) ||
        !(AESGCM = import_from("cryptography.hazmat.primitives.ciphers.aead", "AESGCM")) ||
        !(PacketType = PyType_FromSpec(&specification)))
        return NULL;
    if ((module = PyModule_Create(&definition)) && PyModule_AddObjectRef(module, "Packet", PacketType)) Py_CLEAR(module);
    return module;
}
