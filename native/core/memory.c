/* Scatter and gather over the tensors' buffers. */
#include "core.h"

#include <structmember.h>
#include <sys/mman.h>
#ifdef __x86_64__
#include <immintrin.h>

__attribute__((target("avx"))) static void stream_lines(uint8_t *to, const uint8_t *from, size_t size) {
    for (size_t at = 0; at < size; at += 32)
        _mm256_stream_si256((__m256i *)(to + at), _mm256_loadu_si256((const __m256i *)(from + at)));
    _mm_sfence();
}

__attribute__((target("avx2"))) static void stream_widened(uint8_t *to, const uint8_t *from, size_t size) {
    for (size_t at = 0; at < size; at += 16) {
        __m256i values = _mm256_cvtepu16_epi32(_mm_loadu_si128((const __m128i *)(from + at)));
        _mm256_stream_si256((__m256i *)(to + 2 * at), _mm256_slli_epi32(values, 16));
    }
    _mm_sfence();
}
#endif

/* The destination is not read soon, so fetching it into the cache first would be wasted. */
void copy_past_cache(uint8_t *to, const uint8_t *from, size_t size) {
#ifdef __x86_64__
    if (size >= 4096 && __builtin_cpu_supports("avx")) {
        size_t start = -(uintptr_t)to % 64, stop = start + (size - start) / 64 * 64;
        memcpy(to, from, start);
        stream_lines(to + start, from + start, stop - start);
        to += stop, from += stop, size -= stop;
    }
#endif
    memcpy(to, from, size);
}

static void widen(uint8_t *to, const uint8_t *from, size_t size) {
    for (size_t at = 0; at < size; at += 2) memcpy(to + 2 * at, ((uint8_t[]){0, 0, from[at], from[at + 1]}), 4);
}

void widen_past_cache(uint8_t *to, const uint8_t *from, size_t size) {
#ifdef __x86_64__
    if (size >= 4096 && !((uintptr_t)to % 4) && __builtin_cpu_supports("avx2")) {
        size_t start = -(uintptr_t)to % 64 / 2, stop = start + (size - start) / 32 * 32;
        widen(to, from, start);
        stream_widened(to + 2 * start, from + start, stop - start);
        to += 2 * stop, from += stop, size -= stop;
    }
#endif
    widen(to, from, size);
}

/* The buffer that holds this byte. */
static size_t find_view(const Memory *memory, size_t offset) {
    size_t low = 0, high = memory->count;
    while (high - low > 1) {
        size_t middle = (low + high) / 2;
        if (memory->starts[middle] <= offset) low = middle;
        else high = middle;
    }
    return low;
}

/* Copies a block out to `gathered` or, if that is NULL, in from `scattered`. */
static void copy_block(const Span *span, size_t block, uint8_t *gathered, const uint8_t *scattered) {
    const Memory *memory = span->memory;
    size_t start = span->start + block * BLOCK_BYTES, size = block_size(span->bytes, block);
    for (size_t view = find_view(memory, start), done = 0; done < size; view++) {
        size_t part = LESSER(size - done, memory->starts[view + 1] - start - done);
        if (!part) continue;
        size_t at = start + done - memory->starts[view];
        const Py_buffer *buffer = &memory->views[view];
        if (gathered && is_strided(buffer)) {
            strided_copy(buffer, at, part, gathered + done, true);
        } else if (gathered) {
            memcpy(gathered + done, (uint8_t *)buffer->buf + at, part);
        } else {
            first_touch(buffer, at, part, memory->serial);
            copy_past_cache((uint8_t *)buffer->buf + at, scattered + done, part);
        }
        done += part;
    }
}

const uint8_t *span_read(const Span *span, size_t block, uint8_t *scratch) {
    const Memory *memory = span->memory;
    size_t start = span->start + block * BLOCK_BYTES, view = find_view(memory, start);
    if (start + block_size(span->bytes, block) <= memory->starts[view + 1] && !is_strided(&memory->views[view]))
        return (uint8_t *)memory->views[view].buf + (start - memory->starts[view]);
    copy_block(span, block, scratch, NULL);
    return scratch;
}

/* The first mirror that ends after this byte. */
static const Mirror *find_mirror(const Memory *memory, size_t offset) {
    size_t low = 0, high = memory->mirror_count;
    while (low < high) {
        size_t middle = (low + high) / 2;
        if (memory->mirrors[middle].stop <= offset) low = middle + 1;
        else high = middle;
    }
    return memory->mirrors + low;
}

static void write_mirrors(const Span *span, size_t block, const uint8_t *data) {
    const Memory *memory = span->memory;
    size_t start = span->start + block * BLOCK_BYTES, stop = start + block_size(span->bytes, block);
    uint8_t scratch[BLOCK_BYTES];
    for (const Mirror *each = find_mirror(memory, start); each < memory->mirrors + memory->mirror_count && each->start < stop; each++) {
        size_t from = GREATER(start, each->start), to = LESSER(stop, each->stop);
        data = data ?: span_read(span, block, scratch);
        if (from >= to) continue;
        bool widens = (size_t)each->view.len > each->stop - each->start;
        size_t at = (from - each->start) << widens;
        first_touch(&each->view, at, (to - from) << widens, memory->serial);
        (widens ? widen_past_cache : copy_past_cache)((uint8_t *)each->view.buf + at, data + (from - start), to - from);
    }
}

void span_write(const Span *span, size_t block, const uint8_t *data) {
    if (data) copy_block(span, block, NULL, data);
    if (span->memory->mirror_count) write_mirrors(span, block, data);
}

bool span_parse(PyObject *tuple, Span *span) {
    Memory *memory;
    Py_ssize_t start, bytes;
    if (!PyArg_Parse(tuple, "(O!nn)", &MemoryType, &memory, &start, &bytes)) return false;
    if (start < 0 || bytes < 0 || (size_t)start > memory->bytes || (size_t)bytes > memory->bytes - start) {
        PyErr_Format(PyExc_ValueError, "%zd bytes from %zd do not lie within %zu", bytes, start, memory->bytes);
        return false;
    }
    if (memory->widens && (start % 2 || (bytes % 2 && (size_t)(start + bytes) < memory->bytes))) {
        PyErr_SetString(PyExc_ValueError, "a span cannot cut a value that a mirror widens");
        return false;
    }
    memory->spanned = true;
    *span = (Span){(Memory *)Py_NewRef(memory), start, bytes};
    return true;
}

static void drop_mirrors(Memory *self) {
    while (self->mirror_count) PyBuffer_Release(&self->mirrors[--self->mirror_count].view);
    free(self->mirrors);
    self->mirrors = NULL;
}

static PyObject *memory_mirror(Memory *self, PyObject *args) {
    PyObject *mirrors;
    if (!PyArg_ParseTuple(args, "O!", &PyList_Type, &mirrors)) return NULL;
    if (self->mirrors || self->spanned) return PyErr_Format(PyExc_ValueError, "mirrors are set once, before the memory is used");
    size_t count = PyList_GET_SIZE(mirrors), stop = 0;
    if (!(self->mirrors = zeroed(count + 1, sizeof *self->mirrors))) return PyErr_NoMemory();
    while (!PyErr_Occurred() && self->mirror_count < count) {
        Mirror *each = &self->mirrors[self->mirror_count];
        int widens;
        if (!PyArg_Parse(PyList_GET_ITEM(mirrors, self->mirror_count), "(nw*p)", &each->start, &each->view, &widens)) break;
        self->mirror_count++;
        if (each->start < stop || each->start > self->bytes || (stop = each->start + (each->view.len >> widens)) > self->bytes)
            PyErr_SetString(PyExc_ValueError, "mirrors lie within the memory, in order and apart");
        else if (widens && (each->start % 2 || each->view.len % 4))
            PyErr_SetString(PyExc_ValueError, "a mirror that widens has whole values, from an even byte");
        each->stop = stop;
        self->widens |= widens;
        prefer_huge_pages(&each->view);
    }
    if (!PyErr_Occurred()) Py_RETURN_NONE;
    drop_mirrors(self);
    return NULL;
}

static PyObject *memory_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    static char *names[] = {"buffers", "writable", NULL};
    PyObject *buffers;
    int writable = 0;
    if (!PyArg_ParseTupleAndKeywords(args, keywords, "O|p", names, &buffers, &writable)) return NULL;
    if (!(buffers = PySequence_Tuple(buffers))) return NULL;
    size_t count = PyTuple_GET_SIZE(buffers);
    Memory *self = (Memory *)type->tp_alloc(type, 0);
    if (self) {
        static unsigned serials;
        self->writable = writable, self->serial = ++serials;
        self->views = zeroed(count + 1, sizeof *self->views);
        self->starts = zeroed(count + 1, sizeof *self->starts);
        if (!self->views || !self->starts) PyErr_NoMemory();
    }
    while (!PyErr_Occurred() && self->count < count) {
        Py_buffer *view = &self->views[self->count];
        PyObject *buffer = PyTuple_GET_ITEM(buffers, self->count);
        if (PyObject_GetBuffer(buffer, view, writable ? PyBUF_WRITABLE : PyBUF_STRIDES) == 0)
            self->starts[++self->count] = self->bytes += view->len;
    }
    Py_DECREF(buffers);
    if (PyErr_Occurred()) Py_CLEAR(self);
    for (size_t at = 0; self && writable && at < count; at++) prefer_huge_pages(&self->views[at]);
    return (PyObject *)self;
}

static void memory_dealloc(Memory *self) {
    for (size_t at = 0; at < self->count; at++) PyBuffer_Release(&self->views[at]);
    drop_mirrors(self);
    sum_free(self->sum);
    free(self->views);
    free(self->starts);
    Py_TYPE(self)->tp_free(self);
}

static PyMemberDef members[] = {{"nbytes", T_PYSSIZET, offsetof(Memory, bytes), READONLY}, {NULL}};
static PyMethodDef methods[] = {METHOD(memory, add_to, METH_VARARGS), METHOD(memory, marks, METH_NOARGS),
                                METHOD(memory, mirror, METH_VARARGS), {NULL}};
TYPE(Memory, memory, .tp_members = members, .tp_methods = methods);
