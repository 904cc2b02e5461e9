/* Weighted sums of gradients: of float32 values, or of rows that hold them at 4 or 2 bits. */
#include "core.h"
#include "sync.h"

#include <endian.h>
#include <math.h>

enum { RUN_VALUES = 4096, LOCKS = 61 };

#if defined(__x86_64__) && defined(__GLIBC__)
#define WIDE __attribute__((target_clones("avx2", "default")))
#else
#define WIDE
#endif

static const Arithmetic *const builds[VARIANTS] = EACH_VARIANT(sync);

typedef struct { Py_buffer view; float weight; } Term;
typedef union { uint32_t bits; float value; } Word;
typedef float __attribute__((aligned(1), may_alias)) Value; /* A caller's bytes may start anywhere. */

/* A run at a time, so that the total stays in the cache and is written once. */
WIDE static void add_floats(uint8_t *out, size_t size, const Term *terms, size_t count) {
    for (size_t start = 0; start < size; start += RUN_VALUES * sizeof(float)) {
        float total[RUN_VALUES];
        size_t values = LESSER((size - start) / sizeof(float), (size_t)RUN_VALUES);
        for (const Term *term = terms; term < terms + count; term++) {
            const Value *from = (const Value *)((uint8_t *)term->view.buf + start);
            float weight = term->weight;
            if (term == terms) for (size_t at = 0; at < values; at++) total[at] = weight * from[at];
            else for (size_t at = 0; at < values; at++) total[at] += weight * from[at];
        }
        copy_past_cache(out + start, (uint8_t *)total, values * sizeof(float));
    }
}

/* Stands for these bytes, at this place in an update and with this weight. It is the sum of its blocks' marks. */
static uint64_t mark_of(const uint8_t *data, size_t size, size_t start, float weight) {
    uint64_t total = 0, hash[HASH_BYTES / sizeof(uint64_t)], seed = mixed((Word){.value = weight}.bits);
    for (size_t at = 0; at < size; at += BLOCK_BYTES) {
        hash_block(data + at, LESSER(size - at, (size_t)BLOCK_BYTES), (uint8_t *)hash);
        total += mixed(be64toh(hash[0]) ^ mixed(seed + start + at));
    }
    return total;
}

PyObject *mark(PyObject *module, PyObject *args) {
    Py_buffer data;
    Py_ssize_t start;
    float weight;
    uint64_t found;
    if (!PyArg_ParseTuple(args, "y*nf", &data, &start, &weight)) return NULL;
    Py_BEGIN_ALLOW_THREADS
    found = mark_of(data.buf, data.len, start, weight);
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&data);
    return PyLong_FromUnsignedLongLong(found);
}

/* A sum that the streams' threads build in place, in whatever order its terms come. */
typedef struct Sum {
    Term own; /* It goes in with the first term of each piece, which saves a pass. */
    size_t piece_bytes;
    _Atomic uint64_t marks; /* Those of what its additions have made, less those of what they have used. */
    pthread_mutex_t locks[LOCKS];
    bool begun[];
} Sum;

WIDE static void add_pair(uint8_t *out, size_t size, const Term *terms, size_t count) {
    const Value *first = terms[0].view.buf, *second = terms[1].view.buf;
    const float one = terms[0].weight, other = terms[1].weight;
    if (count == 1) for (size_t at = 0; at < size / sizeof(float); at++) ((Value *)out)[at] = one * first[at];
    else for (size_t at = 0; at < size / sizeof(float); at++) ((Value *)out)[at] = one * first[at] + other * second[at];
}

/* Each addition is done twice. One result is marked and the other kept, and the terms are marked in between.
   So whenever a bit flips, in a term or in either result, some mark is never cancelled. */
void span_add(const Span *span, size_t block, const uint8_t *data, float weight) {
    Sum *sum = span->memory->sum;
    size_t start = span->start + block * BLOCK_BYTES, size = block_size(span->bytes, block), piece = start / sum->piece_bytes, count = 2;
    uint8_t *total = (uint8_t *)span->memory->views[0].buf + start;
    _Alignas(64) uint8_t trial[BLOCK_BYTES];
    Term terms[] = {{{.buf = (void *)data}, weight}, {{.buf = total}, 1}};
    pthread_mutex_lock(&sum->locks[piece % LOCKS]);
    const bool begun = sum->begun[piece];
    if (!begun && sum->own.view.len) terms[1] = (Term){{.buf = (uint8_t *)sum->own.view.buf + start}, sum->own.weight};
    else if (!begun) count = 1;
    add_pair(trial, size, terms, count);
    uint64_t marks = mark_of(trial, size, start, 1);
    for (const Term *term = terms; term < terms + count; term++) marks -= mark_of(term->view.buf, size, start, term->weight);
    if (begun) add_pair(total, size, terms, count);
    else add_floats(total, size, terms, count);
    sum->begun[piece] = true;
    pthread_mutex_unlock(&sum->locks[piece % LOCKS]);
    sum->marks += marks;
}

PyObject *memory_marks(Memory *memory, PyObject *unused) { return PyLong_FromUnsignedLongLong(memory->sum ? memory->sum->marks : 0); }

void sum_free(Sum *sum) {
    if (sum) PyBuffer_Release(&sum->own.view);
    free(sum);
}

PyObject *memory_add_to(Memory *memory, PyObject *args) {
    Term own;
    Py_ssize_t piece_bytes;
    if (!PyArg_ParseTuple(args, "y*fn", &own.view, &own.weight, &piece_bytes)) return NULL;
    if (memory->sum || memory->count != 1 || piece_bytes < 1 || (own.view.len && (size_t)own.view.len != memory->bytes))
        PyErr_SetString(PyExc_ValueError, "a sum is one buffer, as long as its own term, and is begun once");
    else if (!(memory->sum = zeroed(1, sizeof(Sum) + memory->bytes / piece_bytes + 1)))
        PyErr_NoMemory();
    if (PyErr_Occurred()) {
        PyBuffer_Release(&own.view);
        return NULL;
    }
    memory->sum->own = own, memory->sum->piece_bytes = piece_bytes;
    for (size_t at = 0; at < LOCKS; at++) pthread_mutex_init(&memory->sum->locks[at], NULL);
    Py_RETURN_NONE;
}

static inline int32_t magnitude(float value) { return (Word){.value = value}.bits & INT32_MAX; }

/* Magnitudes are in the order of their bits, and a NaN's come after all. */
WIDE static float copy_and_measure(uint8_t *to, const uint8_t *from, size_t size) {
    int32_t largest = 0;
    for (size_t start = 0; start < size; start += RUN_VALUES * sizeof(float)) {
        size_t bytes = LESSER(size - start, RUN_VALUES * sizeof(float));
        const Value *values = (const Value *)(from + start);
        for (size_t at = 0; at < bytes / sizeof(float); at++) largest = GREATER(largest, magnitude(values[at]));
        copy_past_cache(to + start, from + start, bytes);
    }
    return (Word){largest}.value;
}

PyObject *copy_floats(PyObject *module, PyObject *args) {
    Py_buffer to, from;
    float peak = 0;
    if (!PyArg_ParseTuple(args, "w*y*", &to, &from)) return NULL;
    if (to.len != from.len || to.len % sizeof(float)) {
        PyErr_SetString(PyExc_ValueError, "both hold the same number of float32 values");
    } else {
        Py_BEGIN_ALLOW_THREADS
        peak = copy_and_measure(to.buf, from.buf, to.len);
        Py_END_ALLOW_THREADS
    }
    PyBuffer_Release(&to);
    PyBuffer_Release(&from);
    return PyErr_Occurred() ? NULL : PyFloat_FromDouble(peak);
}

static size_t unit_bytes(int top) { return top ? row_bytes(top) : sizeof(float); }

PyObject *add_up(PyObject *module, PyObject *args) {
    Py_buffer out;
    PyObject *list;
    int top;
    unsigned long long step;
    Variant variant = fastest_variant();
    if (!PyArg_ParseTuple(args, "w*O!iK|O&", &out, &PyList_Type, &list, &top, &step, variant_converter, &variant)) return NULL;
    size_t wanted = PyList_GET_SIZE(list), count = 0;
    Term *terms = zeroed(wanted + 1, sizeof *terms);
    Addend *addends = zeroed(wanted + 1, sizeof *addends);
    if (!terms || !addends) PyErr_NoMemory();
    else if (!wanted || (top && !is_top(top)) || out.len % unit_bytes(top))
        PyErr_SetString(PyExc_ValueError, "a sum has terms, of whole float32 values or whole rows");
    while (!PyErr_Occurred() && count < wanted && PyArg_Parse(PyList_GET_ITEM(list, count), "(y*f)", &terms[count].view, &terms[count].weight))
        if (terms[count++].view.len != out.len) PyErr_SetString(PyExc_ValueError, "each term is as long as the sum");
    if (!PyErr_Occurred()) {
        for (size_t at = 0; at < count; at++) addends[at] = (Addend){terms[at].view.buf, terms[at].weight};
        Py_BEGIN_ALLOW_THREADS
        if (!top) add_floats(out.buf, out.len, terms, count);
        else builds[variant]->add_up((Addition){out.buf, addends, count, top, mixed(step)}, out.len / row_bytes(top));
        Py_END_ALLOW_THREADS
    }
    while (count) PyBuffer_Release(&terms[--count].view);
    free(terms), free(addends);
    PyBuffer_Release(&out);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}
