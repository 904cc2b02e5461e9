/* Memory that is written one verified block at a time. A shard takes each block once, and only of
   the version that it expects, so that it never mixes two copies. */
#include "core.h"

#include <endian.h>

enum { MISSING = 0, KEPT = UINT16_MAX };

typedef struct {
    Span span;
    bool staged; /* Its blocks go to the stage, and its span has no memory. */
    pthread_mutex_t lock;
    atomic_int writers;
    uint32_t version; /* 0 while it takes nothing. */
    uint64_t step;
    size_t unclaimed, unwritten; /* Blocks. */
    uint16_t *sources;           /* Who sent each. */
    uint8_t *hashes;             /* Of each, as it was verified. */
} Shard;

struct Sink {
    PyObject_HEAD
    uint32_t number;
    Shard *shards;
    size_t count;
    Py_buffer left; /* The bytes that each shard lacks, for Python to read. */
    _Atomic uint8_t *landed;
    Stage *stage;
    bool sealed, rings;
    int bell; /* A socket that gets a byte for each shard that lands. */
    unsigned generation;
};

uint32_t sink_number(const Sink *sink) { return sink->number; }

static uint32_t *left_of(Sink *self, Shard *shard) { return (uint32_t *)self->left.buf + (shard - self->shards); }

static bool claim(Shard *shard, const BlockHeader *header, uint16_t source) {
    size_t block = le32toh(header->block), blocks = block_count(shard->span.bytes);
    if (!shard->version || shard->version != le32toh(header->version) || block >= blocks || shard->sources[block] ||
        le32toh(header->bytes) != block_size(shard->span.bytes, block) ||
        (shard->unclaimed < blocks && shard->step != le64toh(header->step)))
        return false;
    shard->step = le64toh(header->step);
    shard->sources[block] = source;
    memcpy(shard->hashes + block * HASH_BYTES, header->hash, HASH_BYTES);
    shard->unclaimed--;
    shard->writers++;
    return true;
}

/* A stripe has no use for a step, so that field holds its weight. */
static double weight_of(const BlockHeader *header) { return (union { uint64_t bits; double value; }){le64toh(header->step)}.value; }

bool sink_store(Sink *self, const BlockHeader *header, const uint8_t *data, uint16_t source) {
    size_t number = le32toh(header->shard);
    if (number >= self->count) return false;
    Shard *shard = &self->shards[number];
    size_t block = le32toh(header->block);
    /* The wait for room comes before the claim, since `shut` waits for a writer with the GIL. */
    Line *line = NULL;
    if (data && shard->staged &&
        (block >= block_count(shard->span.bytes) || !(line = stage_reserve(self->stage, number, shard->span.bytes, block))))
        return false;
    pthread_mutex_lock(&shard->lock);
    bool claimed = claim(shard, header, data ? source : KEPT);
    pthread_mutex_unlock(&shard->lock);
    if (line) stage_write(self->stage, line, block, claimed ? data : NULL);
    else if (claimed && data && shard->span.memory->sum) span_add(&shard->span, block, data, weight_of(header));
    else if (claimed && !shard->staged) span_write(&shard->span, block, data);
    if (!claimed) return false;
    pthread_mutex_lock(&shard->lock);
    *left_of(self, shard) -= le32toh(header->bytes);
    bool whole = !--shard->unwritten;
    if (whole) self->landed[number] = true;
    pthread_mutex_unlock(&shard->lock);
    if (whole && self->rings) send(self->bell, "", 1, MSG_DONTWAIT | MSG_NOSIGNAL);
    shard->writers--;
    return true;
}

/* Once this returns, nothing writes to the shard. */
static void shut(Sink *self, Shard *shard) {
    if (!is_own(self->generation)) return;
    pthread_mutex_lock(&shard->lock);
    shard->version = 0;
    pthread_mutex_unlock(&shard->lock);
    while (shard->writers) sleep_s(20e-6);
}

static PyObject *sink_expect(Sink *self, PyObject *args) {
    Py_ssize_t start, stop;
    unsigned version;
    if (!require_own(self->generation) || !PyArg_ParseTuple(args, "nnI", &start, &stop, &version)) return NULL;
    if (start < 0 || stop < start || (size_t)stop > self->count) return PyErr_Format(PyExc_ValueError, "no such shards");
    for (Shard *shard = self->shards + start; shard < self->shards + stop && !self->sealed; shard++) {
        if (version && !shard->staged && !shard->span.memory) return PyErr_Format(PyExc_ValueError, "a shard was released");
        shut(self, shard);
        pthread_mutex_lock(&shard->lock);
        shard->unclaimed = shard->unwritten = block_count(shard->span.bytes);
        memset(shard->sources, MISSING, shard->unclaimed * sizeof *shard->sources);
        *left_of(self, shard) = shard->span.bytes;
        self->landed[shard - self->shards] = false;
        shard->version = version;
        pthread_mutex_unlock(&shard->lock);
    }
    Py_RETURN_NONE;
}

/* How many of its bytes each source gave. Those that were there already are nobody's. */
static PyObject *given(const Shard *shard) {
    PyObject *pairs = PyList_New(0);
    size_t blocks = block_count(shard->span.bytes), bytes = 0;
    for (size_t block = 0; pairs && block < blocks; block++) {
        uint16_t source = shard->sources[block];
        bytes += block_size(shard->span.bytes, block);
        if (block + 1 < blocks && shard->sources[block + 1] == source) continue;
        PyObject *pair = Py_BuildValue("in", source == KEPT ? 0 : source, (Py_ssize_t)bytes);
        if (!pair || PyList_Append(pairs, pair) < 0) Py_CLEAR(pairs);
        Py_XDECREF(pair);
        bytes = 0;
    }
    return pairs;
}

static PyObject *sink_landed(Sink *self, PyObject *unused) {
    PyObject *news = PyList_New(0);
    for (size_t at = 0; news && at < self->count; at++) {
        if (!self->landed[at] || !atomic_exchange(&self->landed[at], false)) continue;
        Shard *shard = &self->shards[at];
        PyObject *item = Py_BuildValue("nKN", (Py_ssize_t)at, (unsigned long long)shard->step, given(shard));
        if (!item || PyList_Append(news, item) < 0) Py_CLEAR(news);
        Py_XDECREF(item);
    }
    return news;
}

static PyObject *sink_arrived(Sink *self, PyObject *args) {
    Py_ssize_t number;
    if (!require_own(self->generation) || !PyArg_ParseTuple(args, "n", &number)) return NULL;
    if ((size_t)number >= self->count) return PyErr_Format(PyExc_ValueError, "no such shard");
    Shard *shard = &self->shards[number];
    size_t blocks = block_count(shard->span.bytes);
    PyObject *flags = PyBytes_FromStringAndSize(NULL, blocks);
    pthread_mutex_lock(&shard->lock);
    for (size_t block = 0; flags && block < blocks; block++) PyBytes_AS_STRING(flags)[block] = shard->sources[block] != MISSING;
    pthread_mutex_unlock(&shard->lock);
    return flags;
}

static PyObject *sink_hashes(Sink *self, PyObject *args) {
    Py_ssize_t start, stop;
    if (!require_own(self->generation) || !PyArg_ParseTuple(args, "nn", &start, &stop)) return NULL;
    if (start < 0 || stop < start || (size_t)stop > self->count) return PyErr_Format(PyExc_ValueError, "no such shards");
    size_t blocks = 0;
    for (Shard *shard = self->shards + start; shard < self->shards + stop; shard++) {
        pthread_mutex_lock(&shard->lock);
        bool whole = !shard->unwritten; /* Only `expect` undoes that, which needs the GIL. */
        pthread_mutex_unlock(&shard->lock);
        if (!whole) Py_RETURN_NONE;
        blocks += block_count(shard->span.bytes);
    }
    PyObject *hashes = PyBytes_FromStringAndSize(NULL, blocks * HASH_BYTES);
    char *to = hashes ? PyBytes_AS_STRING(hashes) : NULL;
    for (Shard *shard = self->shards + start; to && shard < self->shards + stop; shard++)
        to = mempcpy(to, shard->hashes, block_count(shard->span.bytes) * HASH_BYTES);
    return hashes;
}

static PyObject *sink_ring(Sink *self, PyObject *socket) {
    if ((self->bell = PyObject_AsFileDescriptor(socket)) < 0) return NULL;
    self->rings = true;
    Py_RETURN_NONE;
}

static PyObject *sink_release(Sink *self, PyObject *args) {
    Py_ssize_t start, stop;
    if (!require_own(self->generation) || !PyArg_ParseTuple(args, "nn", &start, &stop)) return NULL;
    if (start < 0 || stop < start || (size_t)stop > self->count) return PyErr_Format(PyExc_ValueError, "no such shards");
    for (Shard *shard = self->shards + start; shard < self->shards + stop; shard++) {
        shut(self, shard);
        Py_CLEAR(shard->span.memory);
    }
    Py_RETURN_NONE;
}

static PyObject *sink_seal(Sink *self, PyObject *unused) {
    for (Shard *shard = self->shards; shard < self->shards + self->count; shard++) {
        shut(self, shard);
        Py_CLEAR(shard->span.memory);
    }
    self->sealed = true;
    if (!self->stage) Py_RETURN_NONE;
    stage_end(self->stage);
    return stage_flush(self->stage, NULL);
}

static void add_shard(Sink *self, PyObject *span) {
    Shard *shard = &self->shards[self->count];
    shard->staged = self->stage && PyLong_Check(span);
    if (shard->staged) shard->span.bytes = PyLong_AsSize_t(span);
    else if (!span_parse(span, &shard->span)) return;
    pthread_mutex_init(&shard->lock, NULL);
    self->count++;
    size_t blocks = shard->unwritten = block_count(shard->span.bytes);
    if (!(shard->staged || shard->span.memory->writable) || shard->span.bytes > UINT32_MAX)
        PyErr_SetString(PyExc_ValueError, "a shard is writable, and under 4 GiB");
    else if (!(shard->sources = zeroed(blocks + 1, sizeof *shard->sources)) || !(shard->hashes = zeroed(blocks + 1, HASH_BYTES)))
        PyErr_NoMemory();
}

static PyObject *sink_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    Sink *self = (Sink *)type->tp_alloc(type, 0);
    PyObject *spans, *stage = NULL;
    if (!self) return NULL;
    self->generation = generation;
    if (PyArg_ParseTuple(args, "IO!w*|O!", &self->number, &PyList_Type, &spans, &self->left, &StageType, &stage)) {
        self->stage = (Stage *)Py_XNewRef(stage);
        size_t count = PyList_GET_SIZE(spans);
        self->shards = zeroed(count + 1, sizeof *self->shards);
        self->landed = zeroed(count + 1, 1);
        if (!self->shards || !self->landed) PyErr_NoMemory();
        else if ((size_t)self->left.len != count * sizeof(uint32_t)) PyErr_SetString(PyExc_ValueError, "a sink needs a count for each shard");
        while (!PyErr_Occurred() && self->count < count) add_shard(self, PyList_GET_ITEM(spans, self->count));
    }
    if (PyErr_Occurred()) Py_CLEAR(self);
    return (PyObject *)self;
}

static void sink_dealloc(Sink *self) {
    for (size_t at = 0; at < self->count; at++) {
        Py_XDECREF(self->shards[at].span.memory);
        free(self->shards[at].sources);
        free(self->shards[at].hashes);
    }
    if (self->stage) stage_end(self->stage);
    Py_XDECREF(self->stage);
    free(self->shards);
    free(self->landed);
    PyBuffer_Release(&self->left);
    Py_TYPE(self)->tp_free(self);
}

static PyMethodDef methods[] = {METHOD(sink, expect, METH_VARARGS), METHOD(sink, landed, METH_NOARGS),
                                METHOD(sink, arrived, METH_VARARGS), METHOD(sink, seal, METH_NOARGS),
                                METHOD(sink, ring, METH_O), METHOD(sink, release, METH_VARARGS),
                                METHOD(sink, hashes, METH_VARARGS), {NULL}};
TYPE(Sink, sink, .tp_methods = methods);
