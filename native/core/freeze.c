/* Hashes every block of a state, and copies some or all of them into a slot. */
#include "core.h"

enum { BATCH_BLOCKS = 16, MAX_THREADS = 64 };

typedef struct {
    PyObject_HEAD
    Memory *memory;
    Py_buffer index, slot;
    size_t blocks, count; /* All, and those to hash. */
    int whole;
    uint32_t *places; /* Where each block is to go, as in the index. */
    uint32_t *order;  /* The blocks to copy, as a donor will send them, and then the rest. */
    atomic_size_t next;
    atomic_int threads; /* How many are to work. It may rise while they do. */
    bool cancelled;     /* Under the GIL. */
} Freeze;

static bool do_batch(Freeze *self) {
    _Atomic uint32_t *frozen = index_places(self->index.buf, self->blocks);
    uint8_t scratch[BLOCK_BYTES];
    size_t start = atomic_fetch_add(&self->next, BATCH_BLOCKS);
    for (size_t at = start; at < LESSER(start + BATCH_BLOCKS, self->count); at++) {
        size_t block = self->order[at];
        size_t size = block_size(self->memory->bytes, block), place = self->places[block];
        const uint8_t *data = memory_read(self->memory, block, scratch);
        /* The copy goes first, so that its writes overlap the slow first reading. */
        if (place) copy_past_cache((uint8_t *)self->slot.buf + (place - 1) * BLOCK_BYTES, data, size);
        hash_block(data, size, (uint8_t *)self->index.buf + block * HASH_BYTES);
        if (place) atomic_store_explicit(&frozen[block], place, memory_order_release);
    }
    return start < self->count;
}

static void *work(void *self) {
    while (do_batch(self)) {}
    return NULL;
}

static PyObject *freeze_hurry(Freeze *self, PyObject *args) {
    int threads;
    if (!PyArg_ParseTuple(args, "i", &threads)) return NULL;
    self->threads = GREATER(self->threads, LESSER(threads, MAX_THREADS));
    Py_RETURN_NONE;
}

/* From another thread. `run` then returns soon, and says that it was cut short. */
static PyObject *freeze_cancel(Freeze *self, PyObject *unused) {
    if (atomic_exchange(&self->next, self->count) < self->count) self->cancelled = true;
    Py_RETURN_NONE;
}

static PyObject *freeze_run(Freeze *self, PyObject *args) {
    PyObject *none = freeze_hurry(self, args);
    if (!none) return NULL;
    Py_DECREF(none);
    pthread_t helpers[MAX_THREADS];
    int started = 0;
    Py_BEGIN_ALLOW_THREADS
    do {
        while (started + 1 < self->threads && start_thread(work, self, &helpers[started])) started++;
    } while (do_batch(self));
    while (started) pthread_join(helpers[--started], NULL);
    Py_END_ALLOW_THREADS
    return PyBool_FromLong(!self->cancelled);
}

/* Every block in order, to these runs of the slot's blocks. */
static bool assign_homes(Freeze *self, PyObject *sequence) {
    size_t count, block = 0, offered = 0;
    Run *runs = runs_parse(sequence, self->slot.len / BLOCK_BYTES, &count);
    if (!runs) return false;
    for (Run *run = runs; run < runs + count; offered += run->stop - run->start, run++)
        for (size_t home = run->start; home < run->stop && block < self->blocks; block++)
            self->order[block] = block, self->places[block] = ++home;
    free(runs);
    self->count = self->blocks;
    if (offered != self->blocks || index_bytes(self->blocks) > (size_t)self->index.len)
        PyErr_SetString(PyExc_ValueError, "the homes or the index do not fit the blocks");
    return !PyErr_Occurred();
}

static bool assign_places(Freeze *self, PyObject *sequence) {
    size_t count, place = 0;
    Run *runs = runs_parse(sequence, self->blocks, &count);
    if (!runs) return false;
    if (count == 1 && runs->stop - runs->start == self->blocks)
        for (size_t block = self->blocks; block && place < OPENING_BLOCKS; self->places[block] = ++place)
            self->order[place] = --block;
    for (size_t at = 0; at < count; at++)
        for (size_t block = runs[at].start; block < runs[at].stop; block++)
            if (!self->places[block]) self->order[place] = block, self->places[block] = ++place;
    for (size_t block = 0, at = place; block < self->blocks; block++)
        if (!self->places[block]) self->order[at++] = block;
    free(runs);
    self->count = self->whole ? self->blocks : place;
    if (place * BLOCK_BYTES > (size_t)self->slot.len || index_bytes(self->blocks) > (size_t)self->index.len)
        PyErr_SetString(PyExc_ValueError, "the slot or the index is too small");
    return !PyErr_Occurred();
}

static PyObject *freeze_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    Freeze *self = (Freeze *)type->tp_alloc(type, 0);
    PyObject *memory, *runs;
    if (!self) return NULL;
    int scattered = false;
    self->whole = true;
    if (PyArg_ParseTuple(args, "O!w*w*O|pp", &MemoryType, &memory, &self->index, &self->slot, &runs, &self->whole,
                         &scattered)) {
        self->memory = (Memory *)Py_NewRef(memory);
        self->blocks = block_count(self->memory->bytes);
        self->places = calloc(self->blocks + 1, sizeof *self->places);
        self->order = calloc(self->blocks + 1, sizeof *self->order);
        if (!self->places || !self->order) PyErr_NoMemory();
        else if ((scattered ? assign_homes : assign_places)(self, runs)) return (PyObject *)self;
    }
    Py_DECREF(self);
    return NULL;
}

static void freeze_dealloc(Freeze *self) {
    Py_XDECREF(self->memory);
    PyBuffer_Release(&self->index);
    PyBuffer_Release(&self->slot);
    free(self->places);
    free(self->order);
    Py_TYPE(self)->tp_free(self);
}

static PyMethodDef methods[] = {METHOD(freeze, run, METH_VARARGS), METHOD(freeze, hurry, METH_VARARGS),
                                METHOD(freeze, cancel, METH_NOARGS), {NULL}};
TYPE(Freeze, freeze, .tp_methods = methods);
