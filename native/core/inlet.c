/* The receiving end of the streams between two workers. */
#include "outlet.h"

#include <endian.h>

enum { PADDING_BYTES = sizeof(BlockHeader) + 22 }; /* In a TLS record of its own. */

/* Sinks are told in the order of their numbers, and kept while a stream may be using them. */
typedef struct Expected {
    Sink *sink;
    uint16_t source;
    struct Expected *_Atomic earlier;
} Expected;

typedef struct {
    End end;
    Expected *_Atomic newest;
    Expected *forgotten; /* Out of the list, and still to be freed. */
    atomic_int users;    /* The streams that may hold a pointer into either. */
    atomic_int streams, breaks, bad_blocks;
    _Atomic uint64_t wire_bytes, stored_bytes, kept_bytes, wasted_bytes;
    _Atomic uint64_t mark; /* It rings once its blocks add up to this. 0 while nobody listens. */
    _Atomic double began_at, ended_at; /* Of the blocks since the last `ring_at`. The first is 0 if there were none. */
    int bell; /* Under the threads' lock. It may be closed once they are stopping. */
} Inlet;

static void ring(Inlet *self) {
    ThreadSet *threads = &self->end.threads;
    pthread_mutex_lock(&threads->lock);
    if (atomic_exchange(&self->mark, 0) && !threads->stopping) send(self->bell, "", 1, MSG_DONTWAIT | MSG_NOSIGNAL);
    pthread_mutex_unlock(&threads->lock);
}

static void ring_if_due(Inlet *self) {
    uint64_t mark = self->mark;
    if (mark && self->stored_bytes + self->kept_bytes + self->wasted_bytes >= mark) ring(self);
}

static bool is_early(Inlet *self, uint32_t number) { return !self->newest || sink_number(self->newest->sink) < number; }

/* The first blocks can come before the receiver knows where they go. */
static const Expected *await_sink(Inlet *self, uint32_t number) {
    ThreadSet *threads = &self->end.threads;
    if (is_early(self, number)) {
        pthread_mutex_lock(&threads->lock);
        while (is_early(self, number) && !threads->stopping) pthread_cond_wait(&threads->changed, &threads->lock);
        pthread_mutex_unlock(&threads->lock);
    }
    const Expected *found = self->newest;
    while (found && sink_number(found->sink) > number) found = found->earlier;
    return found && sink_number(found->sink) == number ? found : NULL;
}

/* The block is verified in this thread's own scratch space before it may touch the sink. */
static bool receive_block(Inlet *self, Stream *stream) {
    BlockHeader header;
    _Alignas(64) uint8_t data[BLOCK_BYTES], hash[HASH_BYTES];
    const uint8_t *head = stream_read(stream, sizeof header), *packed = NULL;
    if (!head) return false;
    memcpy(&header, head, sizeof header);
    size_t size = le32toh(header.bytes), wire_bytes = le32toh(header.wire_bytes);
    if (size && !self->began_at) self->began_at = now_s();
    bool good = wire_bytes <= size && size <= BLOCK_BYTES;
    if (good && !(packed = stream_read(stream, wire_bytes))) return false;
    const uint8_t *content = !wire_bytes ? NULL : wire_bytes == size ? packed : data;
    if (good && content == data) good = unpack_block(packed, wire_bytes, data, size);
    if (good && content && !self->end.urgent) hash_block(content, size, hash), good = !memcmp(hash, header.hash, HASH_BYTES);
    self->bad_blocks += !good;
    if (!good) return false;
    self->wire_bytes += size ? wire_bytes : PADDING_BYTES; /* Or it would pass for a part of a block. */
    self->users++;
    const Expected *expected = le32toh(header.sink) == FILLER_SINK ? NULL : await_sink(self, le32toh(header.sink));
    bool stored = expected && sink_store(expected->sink, &header, content, expected->source);
    self->users--;
    *(!content ? &self->kept_bytes : stored ? &self->stored_bytes : &self->wasted_bytes) += size;
    if (size) self->ended_at = now_s();
    ring_if_due(self);
    return true;
}

static void inlet_serve(End *end, Stream *stream) {
    Inlet *self = (Inlet *)end;
    if (!stream_confirm(stream)) return;
    self->streams++;
    while (!end->threads.stopping && receive_block(self, stream))
        stream->transport.long_run = is_long_run(end, stream->transport.received_bytes, end->read_bytes);
    self->streams--;
    self->breaks++;
    ring(self);
}

static PyObject *inlet_ring_at(Inlet *self, PyObject *args) {
    int bell;
    unsigned long long mark;
    if (!require_own(self->end.threads.generation) || !PyArg_ParseTuple(args, "iK", &bell, &mark)) return NULL;
    pthread_mutex_lock(&self->end.threads.lock);
    self->bell = bell;
    self->began_at = 0;
    self->mark = mark;
    pthread_mutex_unlock(&self->end.threads.lock);
    ring_if_due(self);
    Py_RETURN_NONE;
}

static PyObject *inlet_expect(Inlet *self, PyObject *args) {
    PyObject *sink;
    uint16_t source;
    if (!require_own(self->end.threads.generation) || !PyArg_ParseTuple(args, "O!H", &SinkType, &sink, &source)) return NULL;
    if (!source || !is_early(self, sink_number((Sink *)sink)))
        return PyErr_Format(PyExc_ValueError, "sinks come in the order of their numbers, and sources count from 1");
    Expected *expected = zeroed(1, sizeof *expected);
    if (!expected) return PyErr_NoMemory();
    *expected = (Expected){(Sink *)Py_NewRef(sink), source, self->newest};
    pthread_mutex_lock(&self->end.threads.lock);
    self->newest = expected;
    pthread_mutex_unlock(&self->end.threads.lock);
    pthread_cond_broadcast(&self->end.threads.changed);
    Py_RETURN_NONE;
}

static void free_all(Expected *each) {
    for (Expected *earlier; each; each = earlier) {
        earlier = each->earlier;
        Py_DECREF(each->sink);
        free(each);
    }
}

static PyObject *inlet_forget(Inlet *self, PyObject *args) {
    unsigned first_kept = UINT32_MAX;
    if (!require_own(self->end.threads.generation) || !PyArg_ParseTuple(args, "|I", &first_kept)) return NULL;
    Expected *kept = self->newest;
    while (kept && kept->earlier && sink_number(kept->earlier->sink) >= first_kept) kept = kept->earlier;
    Expected *older = kept ? atomic_exchange(&kept->earlier, NULL) : NULL, *last = older;
    while (last && last->earlier) last = last->earlier;
    if (last) {
        last->earlier = self->forgotten;
        self->forgotten = older;
    }
    if (!self->users) free_all(self->forgotten), self->forgotten = NULL;
    Py_RETURN_NONE;
}

static double unread_s(ThreadSet *threads) {
    if (!is_own(threads->generation)) return 0;
    double now = now_s(), earliest = now;
    pthread_mutex_lock(&threads->sockets_lock);
    for (Socket *sock = threads->sockets; sock; sock = sock->next) {
        double since = ((Stream *)sock)->transport.behind_since;
        if (since) earliest = LESSER(earliest, since);
    }
    pthread_mutex_unlock(&threads->sockets_lock);
    return now - earliest;
}

static PyObject *inlet_counters(Inlet *self, PyObject *unused) {
    double began_at = self->began_at, ended_at = self->ended_at, now = now_s();
    int undialed = self->end.threads.stopping ? 0 : self->end.undialed;
    return Py_BuildValue("iiiiKKKKKddd", self->end.threads.count + undialed, (int)self->streams, (int)self->breaks,
                         (int)self->bad_blocks, (uint64_t)self->end.read_bytes, (uint64_t)self->wire_bytes,
                         (uint64_t)self->stored_bytes, (uint64_t)self->kept_bytes, (uint64_t)self->wasted_bytes,
                         unread_s(&self->end.threads), began_at ? now - began_at : INFINITY,
                         began_at && ended_at >= began_at ? now - ended_at : INFINITY);
}

static PyObject *inlet_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    return (PyObject *)end_new(type, args, false, inlet_serve);
}

static void inlet_dealloc(Inlet *self) {
    end_finish(&self->end);
    free_all(self->newest);
    free_all(self->forgotten);
    Py_TYPE(self)->tp_free(self);
}

static PyMethodDef methods[] = {END_METHODS, METHOD(inlet, expect, METH_VARARGS), METHOD(inlet, forget, METH_VARARGS),
                                METHOD(inlet, counters, METH_NOARGS), METHOD(inlet, ring_at, METH_VARARGS), {NULL}};
TYPE(Inlet, inlet, .tp_methods = methods);
