/* Hashes every block of some spans, on several threads, and may copy or pack them as it goes. */
#include "core.h"

enum { BATCH_BLOCKS = 16, MAX_THREADS = 64 };

typedef struct {
    Span span;
    Py_buffer copy;
    size_t first; /* Its first block, among those of all the spans. */
} Job;

typedef struct {
    PyObject_HEAD
    Job *jobs; /* And one more, whose first block is the end. */
    size_t count, blocks;
    uint8_t *hashes;
    PackedSize *packed_sizes; /* NULL unless it packs. */
    atomic_size_t next;
    bool cancelled; /* Under the GIL. */
} Scan;

static void *work(void *argument) {
    Scan *self = argument;
    const Job *job = self->jobs;
    /* The main thread only hashes. Its stack cannot grow past 128 KiB while address space is short. */
    _Alignas(64) uint8_t scratch[BLOCK_BYTES], packed[self->packed_sizes ? PACKING_ROOM : 1];
    for (size_t start; (start = atomic_fetch_add(&self->next, BATCH_BLOCKS)) < self->blocks;) {
        for (size_t at = start; at < LESSER(start + BATCH_BLOCKS, self->blocks); at++) {
            while (at >= job[1].first) job++;
            size_t block = at - job->first, size = block_size(job->span.bytes, block);
            const uint8_t *data = span_read(&job->span, block, scratch);
            size_t packed_size = self->packed_sizes ? (self->packed_sizes[at] = pack_block(data, size, packed)) : 0;
            /* The copy goes first, so that its writes overlap the slow first reading. */
            if (job->copy.obj) copy_past_cache((uint8_t *)job->copy.buf + block * BLOCK_BYTES, packed_size ? packed : data, packed_size ?: size);
            hash_block(data, size, self->hashes + at * HASH_BYTES);
        }
    }
    return NULL;
}

/* From another thread. `run` then returns soon, and says that it was cut short. */
static PyObject *scan_cancel(Scan *self, PyObject *unused) {
    if (atomic_exchange(&self->next, self->blocks) < self->blocks) self->cancelled = true;
    Py_RETURN_NONE;
}

static PyObject *scan_run(Scan *self, PyObject *args) {
    pthread_t helpers[MAX_THREADS];
    int threads, started = 0;
    if (!PyArg_ParseTuple(args, "i", &threads)) return NULL;
    Py_BEGIN_ALLOW_THREADS
    while (started + 1 < LESSER(threads, MAX_THREADS) && start_thread(work, self, &helpers[started])) started++;
    work(self);
    while (started) pthread_join(helpers[--started], NULL);
    Py_END_ALLOW_THREADS
    if (self->cancelled) Py_RETURN_NONE;
    PyObject *lists = PyList_New(self->count);
    for (size_t at = 0; lists && at < self->count; at++) {
        const Job *job = &self->jobs[at];
        size_t count = job[1].first - job->first;
        PyObject *hashes = PyBytes_FromStringAndSize((char *)self->hashes + job->first * HASH_BYTES, count * HASH_BYTES);
        if (hashes && self->packed_sizes)
            PyBytes_ConcatAndDel(&hashes, PyBytes_FromStringAndSize((char *)(self->packed_sizes + job->first), count * sizeof(PackedSize)));
        if (hashes) PyList_SET_ITEM(lists, at, hashes);
        else Py_CLEAR(lists);
    }
    return lists;
}

static void add_job(Scan *self, PyObject *span, PyObject *copy) {
    Job *job = &self->jobs[self->count];
    if (!span_parse(span, &job->span)) return;
    self->count++;
    job[1].first = self->blocks += block_count(job->span.bytes);
    if (copy && !PyObject_GetBuffer(copy, &job->copy, PyBUF_WRITABLE) && (size_t)job->copy.len < job->span.bytes)
        PyErr_SetString(PyExc_ValueError, "a copy is smaller than its span");
}

static PyObject *scan_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    PyObject *spans, *copies = NULL;
    int packs = 0;
    if (!PyArg_ParseTuple(args, "O!|O!p", &PyList_Type, &spans, &PyList_Type, &copies, &packs)) return NULL;
    size_t count = PyList_GET_SIZE(spans);
    if (copies && (size_t)PyList_GET_SIZE(copies) != count) return PyErr_Format(PyExc_ValueError, "each span has one copy");
    Scan *self = (Scan *)type->tp_alloc(type, 0);
    if (!self) return NULL;
    if (!(self->jobs = zeroed(count + 1, sizeof *self->jobs))) PyErr_NoMemory();
    while (!PyErr_Occurred() && self->count < count)
        add_job(self, PyList_GET_ITEM(spans, self->count), copies ? PyList_GET_ITEM(copies, self->count) : NULL);
    if (!PyErr_Occurred() && !(self->hashes = zeroed(self->blocks + 1, HASH_BYTES))) PyErr_NoMemory();
    if (!PyErr_Occurred() && packs && !(self->packed_sizes = zeroed(self->blocks + 1, sizeof(PackedSize)))) PyErr_NoMemory();
    if (PyErr_Occurred()) Py_CLEAR(self);
    return (PyObject *)self;
}

static void scan_dealloc(Scan *self) {
    for (size_t at = 0; at < self->count; at++) {
        Py_DECREF(self->jobs[at].span.memory);
        PyBuffer_Release(&self->jobs[at].copy);
    }
    free(self->jobs);
    free(self->hashes);
    free(self->packed_sizes);
    Py_TYPE(self)->tp_free(self);
}

static PyMethodDef methods[] = {METHOD(scan, run, METH_VARARGS), METHOD(scan, cancel, METH_NOARGS), {NULL}};
TYPE(Scan, scan, .tp_methods = methods);
