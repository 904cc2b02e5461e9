/* The joiner's memory, written one verified block at a time, and each block only once. */
#include "core.h"

bool sink_store(Sink *sink, size_t block, const uint8_t *data, const uint8_t *hash, uint8_t source) {
    _Atomic uint8_t *state = (_Atomic uint8_t *)sink->sources.buf + block;
    uint8_t missing = MISSING;
    sink->writers++;
    bool claimed = !sink->sealed && atomic_compare_exchange_strong(state, &missing, CLAIMED);
    if (claimed) {
        memory_write(sink->memory, block, data);
        memcpy((uint8_t *)sink->hashes.buf + block * HASH_BYTES, hash, HASH_BYTES);
        *state = source;
    }
    sink->writers--;
    return claimed;
}

static void mirror_blocks(Sink *self, uint8_t *index, uint8_t *slot) {
    size_t blocks = block_count(self->bytes);
    _Atomic uint32_t *places = index_places(index, blocks);
    uint8_t scratch[BLOCK_BYTES];
    self->writers++;
    for (size_t block = 0; block < blocks && !self->sealed; block++) {
        uint8_t source = ((_Atomic uint8_t *)self->sources.buf)[block];
        if (source == MISSING || source == CLAIMED || places[block]) continue;
        const uint8_t *data = memory_read(self->memory, block, scratch);
        copy_past_cache(slot + block * BLOCK_BYTES, data, block_size(self->bytes, block));
        memcpy(index + block * HASH_BYTES, (uint8_t *)self->hashes.buf + block * HASH_BYTES, HASH_BYTES);
        places[block] = block + 1;
    }
    self->writers--;
}

/* Copies the blocks that have arrived since the last call into a snapshot. */
static PyObject *sink_mirror(Sink *self, PyObject *args) {
    Py_buffer index, slot;
    size_t blocks = block_count(self->bytes);
    if (!PyArg_ParseTuple(args, "w*w*", &index, &slot)) return NULL;
    bool fits = (size_t)index.len >= index_bytes(blocks) && (size_t)slot.len >= blocks * BLOCK_BYTES;
    Py_BEGIN_ALLOW_THREADS
    if (fits) mirror_blocks(self, index.buf, slot.buf);
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&index);
    PyBuffer_Release(&slot);
    return fits ? Py_NewRef(Py_None) : PyErr_Format(PyExc_ValueError, "the slot or the index is too small");
}

/* Once this returns, nothing writes to the memory again. */
static PyObject *sink_seal(Sink *self, PyObject *unused) {
    self->sealed = true;
    while (self->writers && is_own(self->generation)) sleep_s(20e-6);
    Py_CLEAR(self->memory);
    Py_RETURN_NONE;
}

static PyObject *sink_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    Sink *self = (Sink *)type->tp_alloc(type, 0);
    PyObject *memory;
    if (!self) return NULL;
    if (PyArg_ParseTuple(args, "O!Kw*w*", &MemoryType, &memory, &self->step, &self->sources, &self->hashes)) {
        self->memory = (Memory *)Py_NewRef(memory);
        self->bytes = self->memory->bytes;
        self->generation = generation;
        Py_ssize_t blocks = block_count(self->bytes);
        if (self->memory->writable && self->sources.len == blocks && self->hashes.len == blocks * HASH_BYTES) {
            memory_prefer_huge_pages(self->memory);
            return (PyObject *)self;
        }
        PyErr_SetString(PyExc_ValueError, "a sink needs writable memory, and tables of its size");
    }
    Py_DECREF(self);
    return NULL;
}

static void sink_dealloc(Sink *self) {
    Py_XDECREF(self->memory);
    PyBuffer_Release(&self->sources);
    PyBuffer_Release(&self->hashes);
    Py_TYPE(self)->tp_free(self);
}

static PyMethodDef methods[] = {METHOD(sink, mirror, METH_VARARGS), METHOD(sink, seal, METH_NOARGS), {NULL}};
TYPE(Sink, sink, .tp_methods = methods);
