/* Linux's ways to send and receive many datagrams in one system call, which Python's socket module lacks or makes dear.
 * Sockets do not block, so the GIL is kept, and with it the buffers. */

#define _GNU_SOURCE
#define Py_LIMITED_API 0x030B0000 /* So that one wheel serves every Python from 3.11 on. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#ifdef __linux__
#include <errno.h>
#include <netinet/in.h>
#include <string.h>
#include <sys/socket.h>
#include <time.h>

enum { DATAGRAM = 1350, SEGMENT_OPTION = 103, GRO_OPTION = 104, BATCH = 16, MOST_BYTES = 1 << 16, CONTROL = 128 };

typedef union {
    struct cmsghdr aligned;
    char bytes[CONTROL];
} Control;

static unsigned long long counted_bytes, counted_datagrams;

static void count_datagrams(Py_ssize_t length, Py_ssize_t each) {
    counted_bytes += length;
    counted_datagrams += length ? (length + each - 1) / each : 1;
}

/* take_counts(): the bytes and the datagrams that have been sent and received since the last call. */
static PyObject *take_counts(PyObject *module, PyObject *unused) {
    unsigned long long bytes = counted_bytes, datagrams = counted_datagrams;
    counted_bytes = counted_datagrams = 0;
    return Py_BuildValue("KK", bytes, datagrams);
}

static void add_control(struct msghdr *message, int level, int type, const void *data, size_t length) {
    struct cmsghdr *header = (struct cmsghdr *)((char *)message->msg_control + message->msg_controllen);
    *header = (struct cmsghdr){.cmsg_len = CMSG_LEN(length), .cmsg_level = level, .cmsg_type = type};
    memcpy(CMSG_DATA(header), data, length);
    message->msg_controllen += CMSG_SPACE(length);
}

/* send(descriptor, address, source, data): datagrams end to end, all full but the last. Returns an errno, or 0. */
static PyObject *send_datagrams(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    char *address, *source, *data;
    Py_ssize_t address_length, source_length, length;
    if (count != 4) return PyErr_Format(PyExc_TypeError, "send takes 4 arguments");
    int descriptor = (int)PyLong_AsLong(args[0]);
    if (PyErr_Occurred() || PyBytes_AsStringAndSize(args[1], &address, &address_length) ||
        PyBytes_AsStringAndSize(args[2], &source, &source_length) || PyBytes_AsStringAndSize(args[3], &data, &length))
        return NULL;
    count_datagrams(length, DATAGRAM);
    Control control = {0};
    struct iovec part = {data, length};
    struct msghdr message = {address, address_length, &part, 1, &control};
    if (source_length == sizeof(struct in_addr)) {
        struct in_pktinfo from = {0};
        memcpy(&from.ipi_spec_dst, source, source_length);
        add_control(&message, IPPROTO_IP, IP_PKTINFO, &from, sizeof from);
    } else if (source_length == sizeof(struct in6_addr)) {
        struct in6_pktinfo from = {0};
        memcpy(&from.ipi6_addr, source, source_length);
        add_control(&message, IPPROTO_IPV6, IPV6_PKTINFO, &from, sizeof from);
    }
    size_t uncut = message.msg_controllen;
    if (length > DATAGRAM) add_control(&message, IPPROTO_UDP, SEGMENT_OPTION, &(uint16_t){DATAGRAM}, sizeof(uint16_t));
    if (sendmsg(descriptor, &message, 0) >= 0) return PyLong_FromLong(0);
    int first_error = errno;
    if (errno == EIO || errno == EINVAL || errno == EMSGSIZE || errno == ENOPROTOOPT) {
        /* The kernel, the network card or the route cannot cut them apart. */
        message.msg_controllen = uncut;
        for (Py_ssize_t at = 0; at < length; at += DATAGRAM) {
            part = (struct iovec){data + at, length - at < DATAGRAM ? length - at : DATAGRAM};
            if (sendmsg(descriptor, &message, 0) < 0) return PyLong_FromLong(errno);
        }
        first_error = first_error == EMSGSIZE ? EMSGSIZE : 0; /* That one may have left an error in the queue. */
    }
    return PyLong_FromLong(first_error);
}

/* Appends what one message holds. Linux joins datagrams that arrive together. Full ones stay joined. */
static int take(PyObject *found, struct msghdr *message, Py_ssize_t length, const struct timespec *now) {
    const char *data = message->msg_iov->iov_base, *called = "";
    Py_ssize_t each = length, called_length = 0;
    double waited_s = 0;
    for (struct cmsghdr *header = CMSG_FIRSTHDR(message); header; header = CMSG_NXTHDR(message, header)) {
        void *value = CMSG_DATA(header);
        int level = header->cmsg_level, type = header->cmsg_type;
        if (level == IPPROTO_UDP && type == GRO_OPTION && *(int *)value != DATAGRAM && *(int *)value > 0) {
            each = *(int *)value;
        } else if (level == SOL_SOCKET && type == SCM_TIMESTAMPNS) {
            struct timespec *stamp = value;
            waited_s = (double)(now->tv_sec - stamp->tv_sec) + (now->tv_nsec - stamp->tv_nsec) / 1e9;
        } else if (level == IPPROTO_IP && type == IP_PKTINFO) {
            called = (char *)&((struct in_pktinfo *)value)->ipi_spec_dst, called_length = sizeof(struct in_addr);
        } else if (level == IPPROTO_IPV6 && type == IPV6_PKTINFO) {
            called = (char *)&((struct in6_pktinfo *)value)->ipi6_addr, called_length = sizeof(struct in6_addr);
        }
    }
    count_datagrams(length, each < DATAGRAM ? each : DATAGRAM);
    for (Py_ssize_t at = 0; at < length; at += each) {
        PyObject *item = Py_BuildValue("y#y#y#d", data + at, length - at < each ? length - at : each, message->msg_name,
                                       (Py_ssize_t)message->msg_namelen, called, called_length, waited_s);
        int failed = !item || PyList_Append(found, item);
        Py_XDECREF(item);
        if (failed) return 0;
    }
    return 1;
}

/* receive(descriptor, most): a list of (data, the sender's address, the address called, seconds in the kernel).
 * It is empty if nothing has come, or if the socket has an error to report. */
static PyObject *receive(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    static char buffers[BATCH][MOST_BYTES];
    static struct {
        struct iovec part;
        struct sockaddr_in6 address;
        Control control;
    } slots[BATCH];
    static struct mmsghdr messages[BATCH];
    static int used = BATCH;
    if (count != 2) return PyErr_Format(PyExc_TypeError, "receive takes 2 arguments");
    int descriptor = (int)PyLong_AsLong(args[0]);
    Py_ssize_t most = PyLong_AsSsize_t(args[1]);
    if (PyErr_Occurred()) return NULL;
    /* A collection of garbage could run Python, and so another thread, while the buffers are in use. */
    int collects = PyGC_Disable();
    PyObject *found = PyList_New(0);
    for (int got = BATCH; found && got == BATCH && most > 0; most -= BATCH) {
        for (int n = 0; n < used; n++) {
            slots[n].part = (struct iovec){buffers[n], MOST_BYTES};
            messages[n].msg_hdr = (struct msghdr){
                &slots[n].address, sizeof slots[n].address, &slots[n].part, 1, &slots[n].control, CONTROL};
        }
        used = got = recvmmsg(descriptor, messages, BATCH, MSG_DONTWAIT, NULL);
        struct timespec now;
        clock_gettime(CLOCK_REALTIME, &now);
        for (int n = 0; found && n < got; n++)
            if (!take(found, &messages[n].msg_hdr, messages[n].msg_len, &now)) Py_CLEAR(found);
    }
    if (collects) PyGC_Enable();
    return found;
}
#endif

static PyMethodDef methods[] = {
#ifdef __linux__
    {"send", (PyCFunction)(void *)send_datagrams, METH_FASTCALL, NULL},
    {"receive", (PyCFunction)(void *)receive, METH_FASTCALL, NULL},
    {"take_counts", take_counts, METH_NOARGS, NULL},
#endif
    {NULL},
};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_sockets", NULL, -1, methods};

PyMODINIT_FUNC PyInit__sockets(void) { return PyModule_Create(&definition); }
