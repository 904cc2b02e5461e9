/* The joiner's end of the streams from one donor. */
#include "core.h"

#include <endian.h>
#include <netdb.h>

typedef struct {
    PyObject_HEAD
    Crew crew;
    Key key;
    struct addrinfo *address;
    Sink *_Atomic sink;
    Sink *_Atomic *shipments; /* By ticket, if the blocks come in shipments and not of one step. */
    uint8_t source;
    int undialed; /* Under the crew's lock. */
    atomic_int streams, breaks, bad_blocks;
    _Atomic uint64_t read_bytes, wire_bytes, stored_bytes, wasted_bytes;
} Inlet;

/* A donor's first blocks can come before the joiner knows where they go. */
static Sink *await_sink(Inlet *self) {
    if (self->sink) return self->sink;
    pthread_mutex_lock(&self->crew.lock);
    while (!self->sink && !self->crew.stopping) pthread_cond_wait(&self->crew.changed, &self->crew.lock);
    pthread_mutex_unlock(&self->crew.lock);
    return self->sink;
}

/* The block is verified in this thread's own scratch space before it may touch the state. */
static bool receive_block(Inlet *self, Stream *stream) {
    BlockHeader header;
    uint8_t packed[BLOCK_BYTES], data[BLOCK_BYTES], hash[HASH_BYTES];
    if (!stream_read(stream, &header, sizeof header)) return false;
    size_t block = le32toh(header.block), wire_bytes = le32toh(header.wire_bytes);
    if (wire_bytes <= BLOCK_BYTES && !stream_read(stream, packed, wire_bytes)) return false;
    uint64_t step = le64toh(header.step);
    Sink *sink = !self->shipments ? await_sink(self) : step < MAX_TICKETS ? self->shipments[step] : NULL;
    if (!sink || step != sink->step) return false; /* It had chosen another. */
    size_t size = block < block_count(sink->bytes) ? block_size(sink->bytes, block) : 0;
    const uint8_t *content = wire_bytes == size ? packed : data;
    bool good = size && (wire_bytes == size || (size == BLOCK_BYTES && wire_bytes < size &&
                                                unpack_block(&stream->codec, packed, wire_bytes, data)));
    if (good) hash_block(content, size, hash);
    good = good && !memcmp(hash, header.hash, HASH_BYTES);
    if (good && !self->crew.stopping && sink_store(sink, block, content, hash, self->source))
        self->stored_bytes += size;
    else
        self->wasted_bytes += size;
    self->wire_bytes += LESSER(wire_bytes, size);
    self->bad_blocks += !good;
    return good;
}

static void *receive(void *argument);

/* Each thread starts the next two, so that the caller pays for one only. */
static void start_threads(Inlet *self, int count) {
    for (; count; count--) {
        pthread_mutex_lock(&self->crew.lock);
        bool wanted = self->undialed && !self->crew.stopping;
        self->undialed -= wanted;
        self->crew.threads += wanted;
        pthread_mutex_unlock(&self->crew.lock);
        if (wanted && !start_thread(receive, self, NULL)) crew_leave(&self->crew, NULL);
    }
}

static void *receive(void *argument) {
    Inlet *self = argument;
    Stream stream = {.key = &self->key, .read_bytes = &self->read_bytes};
    gate_enter();
    int fd = stream.hand.fd = socket(self->address->ai_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
    socket_adopt(&stream.hand);
    gate_leave();
    bool dialed = !connect(fd, self->address->ai_addr, self->address->ai_addrlen) || errno == EINPROGRESS;
    pthread_mutex_lock(&self->crew.lock);
    crew_add(&self->crew, &stream.hand);
    pthread_mutex_unlock(&self->crew.lock);
    start_threads(self, 2);
    lower_priority();
    if (dialed && stream_begin(&stream) && stream_confirm(&stream)) {
        self->streams++;
        while (!self->crew.stopping && receive_block(self, &stream)) {}
        self->streams--;
        self->breaks++;
    }
    stream_end(&stream, &self->crew);
    return NULL;
}

static PyObject *inlet_dial(Inlet *self, PyObject *args) {
    unsigned char count;
    if (!require_own(self->crew.generation) || !PyArg_ParseTuple(args, "b", &count)) return NULL;
    pthread_mutex_lock(&self->crew.lock);
    self->undialed += count;
    pthread_mutex_unlock(&self->crew.lock);
    start_threads(self, 1);
    Py_RETURN_NONE;
}

static PyObject *inlet_attach(Inlet *self, PyObject *args) {
    PyObject *sink;
    uint8_t source;
    if (!require_own(self->crew.generation) || !PyArg_ParseTuple(args, "O!b", &SinkType, &sink, &source))
        return NULL;
    if (self->sink || self->shipments || source == MISSING || source == CLAIMED)
        return PyErr_Format(PyExc_ValueError, "an inlet is attached once, as a source from 1 to 254");
    self->source = source;
    pthread_mutex_lock(&self->crew.lock);
    self->sink = (Sink *)Py_NewRef(sink);
    pthread_mutex_unlock(&self->crew.lock);
    pthread_cond_broadcast(&self->crew.changed);
    Py_RETURN_NONE;
}

/* The sink's step is the ticket. A sealed sink takes nothing, and holds no memory. */
static PyObject *inlet_expect(Inlet *self, PyObject *args) {
    Sink *sink;
    if (!require_own(self->crew.generation) || !PyArg_ParseTuple(args, "O!", &SinkType, &sink)) return NULL;
    if (!self->shipments || sink->step >= MAX_TICKETS || self->shipments[sink->step])
        return PyErr_Format(PyExc_ValueError, "a ticket is used once, on an inlet for shipments");
    self->shipments[sink->step] = (Sink *)Py_NewRef(sink);
    Py_RETURN_NONE;
}

static PyObject *inlet_counters(Inlet *self, PyObject *unused) {
    return Py_BuildValue("iiiiKKKK", (int)self->crew.threads, (int)self->streams, (int)self->breaks,
                         (int)self->bad_blocks, (uint64_t)self->read_bytes, (uint64_t)self->wire_bytes,
                         (uint64_t)self->stored_bytes, (uint64_t)self->wasted_bytes);
}

static PyObject *inlet_stop(Inlet *self, PyObject *unused) {
    Py_BEGIN_ALLOW_THREADS
    crew_stop(&self->crew);
    Py_END_ALLOW_THREADS
    Py_RETURN_NONE;
}

static PyObject *inlet_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    static const struct addrinfo numeric = {.ai_flags = AI_NUMERICHOST | AI_NUMERICSERV,
                                            .ai_socktype = SOCK_STREAM};
    Inlet *self = (Inlet *)type->tp_alloc(type, 0);
    const char *host, *port;
    int shipments = 0;
    if (!self) return NULL;
    crew_init(&self->crew);
    if (PyArg_ParseTuple(args, "ssO&|p", &host, &port, key_converter, &self->key, &shipments)) {
        self->source = shipments;
        if (shipments && !(self->shipments = calloc(MAX_TICKETS, sizeof *self->shipments))) {
            Py_DECREF(self);
            return PyErr_NoMemory();
        }
        int error = getaddrinfo(host, port, &numeric, &self->address);
        if (!error) return (PyObject *)self;
        PyErr_Format(PyExc_OSError, "%s: %s", host, gai_strerror(error));
    }
    Py_DECREF(self);
    return NULL;
}

static void inlet_dealloc(Inlet *self) {
    crew_disband(&self->crew);
    if (self->address) freeaddrinfo(self->address);
    Py_XDECREF((Sink *)self->sink);
    for (size_t ticket = 0; self->shipments && ticket < MAX_TICKETS; ticket++)
        Py_XDECREF((Sink *)self->shipments[ticket]);
    free(self->shipments);
    OPENSSL_cleanse(&self->key, sizeof self->key);
    Py_TYPE(self)->tp_free(self);
}

static PyMethodDef methods[] = {METHOD(inlet, dial, METH_VARARGS), METHOD(inlet, attach, METH_VARARGS),
                                METHOD(inlet, counters, METH_NOARGS), METHOD(inlet, stop, METH_NOARGS),
                                METHOD(inlet, expect, METH_VARARGS), {NULL}};
TYPE(Inlet, inlet, .tp_methods = methods);
