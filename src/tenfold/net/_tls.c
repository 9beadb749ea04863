/* One TLS 1.3 connection that carries frames, behind tls.py. The protocol and its cryptography are OpenSSL's.
 * OpenSSL reads from and writes to memory here, so a frame of any size costs one system call. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <arpa/inet.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <structmember.h>
#include <sys/socket.h>

enum { PREFIX = 8, RECORD = 16384, RECORD_OVERHEAD = 32, ARRIVALS = 256 << 10, THREADED = 64 << 10 };

typedef struct {
    PyObject_HEAD
    SSL *ssl;
    PyObject *certificate; /* What the other end must show. Empty on a server. */
    int socket;            /* Borrowed. -1 once it is closed. */
    char ready;
    Py_ssize_t max_bytes;
    const char *in; /* Ciphertext that OpenSSL has yet to take, during one call of receive. */
    size_t in_length;
    char *out; /* Ciphertext that has yet to be sent. */
    size_t out_start, out_end, out_room;
    uint32_t prefix[2];
    PyObject *body; /* The frame that is arriving, once its prefix is whole. */
    Py_ssize_t have, awaited_bytes, unsent_bytes;
} Stream;

static BIO_METHOD *memory;

static PyObject *fail(const char *why) {
    ERR_clear_error();
    return PyErr_Format(PyExc_ConnectionError, "%s", why);
}

/* ---- Ciphertext ---- */

static int reserve(Stream *self, size_t more) {
    if (self->out_end + more <= self->out_room) return 1;
    size_t waiting = self->out_end - self->out_start, room = 2 * waiting + more;
    char *out = malloc(room);
    if (!out) return 0;
    if (waiting) memcpy(out, self->out + self->out_start, waiting);
    free(self->out);
    self->out = out, self->out_start = 0, self->out_end = waiting, self->out_room = room;
    return 1;
}

static int memory_write(BIO *bio, const char *data, int length) {
    Stream *self = BIO_get_data(bio);
    if (!reserve(self, length)) return -1;
    memcpy(self->out + self->out_end, data, length);
    self->out_end += length;
    return length;
}

static int memory_read(BIO *bio, char *data, int length) {
    Stream *self = BIO_get_data(bio);
    BIO_clear_retry_flags(bio);
    if (!self->in_length) return BIO_set_retry_read(bio), -1;
    if ((size_t)length > self->in_length) length = (int)self->in_length;
    memcpy(data, self->in, length);
    self->in += length, self->in_length -= length;
    return length;
}

static long memory_control(BIO *bio, int command, long number, void *pointer) { return command == BIO_CTRL_FLUSH; }

static int would_block(void) { return errno == EAGAIN || errno == EWOULDBLOCK || errno == EINTR; }

/* Sends what the socket will take. Returns 0 if the connection has failed. */
static int transmit(Stream *self) {
    if (self->out_end == self->out_start) return 1;
    ssize_t sent = send(self->socket, self->out + self->out_start, self->out_end - self->out_start, MSG_NOSIGNAL);
    if (sent < 0 && !would_block()) return 0;
    if (sent > 0) self->out_start += sent;
    self->unsent_bytes = self->out_end - self->out_start;
    if (!self->unsent_bytes) {
        free(self->out);
        self->out = NULL, self->out_start = self->out_end = self->out_room = 0;
    }
    return 1;
}

static PyObject *stream_flush(Stream *self, PyObject *unused) {
    return transmit(self) ? PyLong_FromSsize_t(self->unsent_bytes) : fail("the connection broke");
}

static int encrypt_frame(Stream *self, uint32_t number, const char *body, size_t length) {
    uint32_t prefix[2] = {htonl((uint32_t)length), htonl(number)};
    char first[RECORD];
    size_t head = length < RECORD - PREFIX ? length : RECORD - PREFIX;
    memcpy(first, prefix, PREFIX);
    memcpy(first + PREFIX, body, head);
    return reserve(self, PREFIX + length + (length / RECORD + 2) * RECORD_OVERHEAD) &&
           SSL_write(self->ssl, first, (int)(PREFIX + head)) > 0 &&
           (head == length || SSL_write(self->ssl, body + head, (int)(length - head)) > 0);
}

static PyObject *stream_send(Stream *self, PyObject *args) {
    unsigned int number;
    const char *body;
    Py_ssize_t length;
    if (!PyArg_ParseTuple(args, "Iy#", &number, &body, &length)) return NULL;
    if (!self->ready || length > INT_MAX) return fail("the connection cannot take this frame");
    PyThreadState *state = length >= THREADED ? PyEval_SaveThread() : NULL;
    int good = encrypt_frame(self, number, body, length) && transmit(self);
    if (state) PyEval_RestoreThread(state);
    return good ? PyLong_FromSsize_t(self->unsent_bytes) : fail("the connection broke");
}

/* ---- Receiving. Each step returns 1 if done, 0 if it needs more input, and -1 on failure. ---- */

static int needs_input(Stream *self, int result) {
    return SSL_get_error(self->ssl, result) == SSL_ERROR_WANT_READ ? 0 : -1;
}

static int shows_certificate(Stream *self) {
    unsigned char *shown = NULL;
    X509 *peer = SSL_get0_peer_certificate(self->ssl);
    int length = peer ? i2d_X509(peer, &shown) : -1;
    int same = length == PyBytes_GET_SIZE(self->certificate) &&
               memcmp(shown, PyBytes_AS_STRING(self->certificate), length) == 0;
    OPENSSL_free(shown);
    return same;
}

static int shake_hands(Stream *self) {
    int result = SSL_do_handshake(self->ssl);
    if (result != 1) result = needs_input(self, result);
    if (result == 1 && !SSL_is_server(self->ssl) && !shows_certificate(self)) return -1;
    /* A flight is far smaller than a new socket's buffer. */
    if (!transmit(self) || self->unsent_bytes) return -1;
    self->ready = result == 1;
    return result;
}

static int fill(Stream *self, char *buffer, Py_ssize_t length) {
    while (self->have < length) {
        if (!self->in_length && !SSL_pending(self->ssl)) return 0;
        int result = SSL_read(self->ssl, buffer + self->have, (int)(length - self->have));
        if (result <= 0) return needs_input(self, result);
        self->have += result;
    }
    self->have = 0;
    return 1;
}

static int read_frame(Stream *self) {
    if (!self->body) {
        int result = fill(self, (char *)self->prefix, PREFIX);
        if (result != 1) return result;
        uint32_t length = ntohl(self->prefix[0]);
        if (length > INT_MAX || (Py_ssize_t)length > self->max_bytes) return -1;
        if (!(self->body = PyBytes_FromStringAndSize(NULL, length))) return -1;
        self->awaited_bytes = length;
    }
    int large = self->awaited_bytes - self->have >= THREADED && self->in_length >= THREADED;
    PyThreadState *state = large ? PyEval_SaveThread() : NULL;
    int result = fill(self, PyBytes_AS_STRING(self->body), self->awaited_bytes);
    if (state) PyEval_RestoreThread(state);
    return result;
}

static PyObject *stream_receive(Stream *self, PyObject *on_frame) {
    static _Thread_local char arrivals[ARRIVALS];
    ssize_t length = recv(self->socket, arrivals, sizeof arrivals, 0);
    if (length == 0 || (length < 0 && !would_block())) return fail("the connection has ended");
    self->in = arrivals, self->in_length = length < 0 ? 0 : length;
    ERR_clear_error();
    int result = self->ready ? 1 : shake_hands(self);
    while (result == 1 && self->socket >= 0 && (result = read_frame(self)) == 1) {
        PyObject *body = self->body;
        self->body = NULL, self->awaited_bytes = 0;
        PyObject *returned = PyObject_CallFunction(on_frame, "IN", ntohl(self->prefix[1]), body);
        if (!returned) result = -1;
        Py_XDECREF(returned);
    }
    self->in_length = 0;
    if (result < 0) return PyErr_Occurred() ? NULL : fail("the other end broke the protocol");
    Py_RETURN_NONE;
}

/* ---- Making and freeing ---- */

static void free_context(PyObject *capsule) { SSL_CTX_free(PyCapsule_GetPointer(capsule, "context")); }

static PyObject *context(PyObject *module, PyObject *args) {
    const unsigned char *certificate = NULL, *seed = NULL;
    Py_ssize_t certificate_length = 0, seed_length = 0;
    if (!PyArg_ParseTuple(args, "|y#y#", &certificate, &certificate_length, &seed, &seed_length)) return NULL;
    SSL_CTX *made = SSL_CTX_new(TLS_method());
    EVP_PKEY *key = seed ? EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, NULL, seed, seed_length) : NULL;
    int good = made && SSL_CTX_set_min_proto_version(made, TLS1_3_VERSION) && SSL_CTX_set_num_tickets(made, 0) &&
               SSL_CTX_set1_groups_list(made, "X25519") &&
               SSL_CTX_set_ciphersuites(made, "TLS_AES_128_GCM_SHA256:TLS_CHACHA20_POLY1305_SHA256") &&
               (!certificate || (key && SSL_CTX_use_certificate_ASN1(made, (int)certificate_length, certificate) &&
                                 SSL_CTX_use_PrivateKey(made, key)));
    EVP_PKEY_free(key);
    if (good) {
        SSL_CTX_set_mode(made, SSL_MODE_RELEASE_BUFFERS);
        SSL_CTX_set_session_cache_mode(made, SSL_SESS_CACHE_OFF);
    }
    PyObject *capsule = good ? PyCapsule_New(made, "context", free_context) : fail("OpenSSL cannot set up TLS 1.3");
    if (!capsule) SSL_CTX_free(made);
    return capsule;
}

static PyObject *stream_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    PyObject *capsule, *certificate;
    int socket;
    if (!PyArg_ParseTuple(args, "OiS", &capsule, &socket, &certificate)) return NULL;
    SSL_CTX *context = PyCapsule_GetPointer(capsule, "context");
    Stream *self = context ? (Stream *)type->tp_alloc(type, 0) : NULL;
    if (!self) return NULL;
    self->socket = socket;
    self->certificate = Py_NewRef(certificate);
    self->ssl = SSL_new(context);
    BIO *bio = self->ssl ? BIO_new(memory) : NULL;
    if (!bio) return Py_DECREF(self), PyErr_NoMemory();
    BIO_set_data(bio, self);
    BIO_set_init(bio, 1);
    SSL_set_bio(self->ssl, bio, bio);
    (PyBytes_GET_SIZE(certificate) ? SSL_set_connect_state : SSL_set_accept_state)(self->ssl);
    return (PyObject *)self;
}

static void stream_free(Stream *self) {
    SSL_free(self->ssl);
    free(self->out);
    Py_XDECREF(self->certificate);
    Py_XDECREF(self->body);
    Py_TYPE(self)->tp_free(self);
}

static PyMethodDef stream_methods[] = {
    {"send", (PyCFunction)stream_send, METH_VARARGS, NULL},
    {"flush", (PyCFunction)stream_flush, METH_NOARGS, NULL},
    {"receive", (PyCFunction)stream_receive, METH_O, NULL},
    {NULL},
};
static PyMemberDef stream_members[] = {
    {"socket", T_INT, offsetof(Stream, socket), 0, NULL},
    {"max_bytes", T_PYSSIZET, offsetof(Stream, max_bytes), 0, NULL},
    {"ready", T_BOOL, offsetof(Stream, ready), READONLY, NULL},
    {"awaited_bytes", T_PYSSIZET, offsetof(Stream, awaited_bytes), READONLY, NULL},
    {"unsent_bytes", T_PYSSIZET, offsetof(Stream, unsent_bytes), READONLY, NULL},
    {NULL},
};
static PyTypeObject stream_type = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "tenfold.net._tls.Stream",
    .tp_basicsize = sizeof(Stream),
    .tp_new = stream_new,
    .tp_dealloc = (destructor)stream_free,
    .tp_methods = stream_methods,
    .tp_members = stream_members,
};
static PyMethodDef methods[] = {{"context", context, METH_VARARGS, NULL}, {NULL}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_tls", NULL, -1, methods};

PyMODINIT_FUNC PyInit__tls(void) {
    memory = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "tenfold");
    if (!memory) return PyErr_NoMemory();
    BIO_meth_set_write(memory, memory_write);
    BIO_meth_set_read(memory, memory_read);
    BIO_meth_set_ctrl(memory, memory_control);
    PyObject *module = PyModule_Create(&definition);
    if (module && PyModule_AddType(module, &stream_type) < 0) Py_CLEAR(module);
    return module;
}
