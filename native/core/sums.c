/* Weighted sums of gradients: of float32 values, or of rows that hold them at 4 or 2 bits. */
#include "core.h"
#include "sync.h"

#include <math.h>

enum { RUN_VALUES = 4096, LOCKS = 61, EXPONENT = 0x7f800000 };

#if defined(__x86_64__) && defined(__GLIBC__)
#define WIDE __attribute__((target_clones("avx2", "default")))
#else
#define WIDE
#endif

typedef struct { Py_buffer view; float weight; } Term;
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

/* A sum that the streams' threads build in place, in whatever order its terms come. */
typedef struct Sum {
    Term own; /* It goes in with the first term of each piece, which saves a pass. */
    size_t piece_bytes;
    pthread_mutex_t locks[LOCKS];
    bool begun[];
} Sum;

WIDE static void add_onto(Value *restrict total, const Value *restrict from, size_t values, float weight) {
    for (size_t at = 0; at < values; at++) total[at] += weight * from[at];
}

void span_add(const Span *span, size_t block, const uint8_t *data, float weight) {
    Sum *sum = span->memory->sum;
    size_t start = span->start + block * BLOCK_BYTES, size = block_size(span->bytes, block), piece = start / sum->piece_bytes;
    uint8_t *total = (uint8_t *)span->memory->views[0].buf + start;
    Term terms[] = {{{.buf = (void *)data}, weight}, sum->own};
    if (sum->own.view.len) terms[1].view.buf = (uint8_t *)sum->own.view.buf + start;
    pthread_mutex_lock(&sum->locks[piece % LOCKS]);
    if (sum->begun[piece]) add_onto((Value *)total, (const Value *)data, size / sizeof(float), weight);
    else add_floats(total, size, terms, sum->own.view.len ? 2 : 1);
    sum->begun[piece] = true;
    pthread_mutex_unlock(&sum->locks[piece % LOCKS]);
}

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

typedef union { uint32_t bits; float value; } Word;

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

enum { LANES = 16 };

static inline float with_random_sign(float value, uint32_t place) {
    uint32_t hash = place * 0x9e3779b1;
    return (Word){(Word){.value = value}.bits ^ ((hash ^ hash >> 15) * 0x85ebca6b & 1u << 31)}.value;
}

WIDE static void project_floats(const Value *values, size_t count, uint32_t first, double *amount, double *squares) {
    double amounts[LANES] = {0}, squared[LANES] = {0};
    size_t whole = count - count % LANES;
    for (size_t start = 0; start < whole; start += RUN_VALUES) {
        float run[RUN_VALUES];
        uint32_t length = LESSER(whole - start, (size_t)RUN_VALUES), place = first + start;
        for (uint32_t at = 0; at < length; at++) run[at] = with_random_sign((values + start)[at], place + at);
        for (const float *next = run; next < run + length; next += LANES)
            for (int lane = 0; lane < LANES; lane++) amounts[lane] += next[lane];
        for (const float *next = run; next < run + length; next += LANES)
            for (int lane = 0; lane < LANES; lane++) squared[lane] += (double)next[lane] * next[lane];
    }
    for (int lane = 0; lane < LANES; lane++) *amount += amounts[lane], *squares += squared[lane];
    for (size_t at = whole; at < count; at++)
        *amount += with_random_sign(values[at], first + at), *squares += (double)values[at] * values[at];
}

PyObject *project(PyObject *module, PyObject *args) {
    Py_buffer values;
    unsigned int first;
    double amount = 0, squares = 0;
    if (!PyArg_ParseTuple(args, "y*I", &values, &first)) return NULL;
    Py_BEGIN_ALLOW_THREADS
    project_floats(values.buf, values.len / sizeof(float), first, &amount, &squares);
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&values);
    return Py_BuildValue("dd", amount, squares);
}

/* One step of SplitMix64. */
static inline uint64_t mixed(uint64_t word) {
    word += 0x9e3779b97f4a7c15;
    word = (word ^ word >> 30) * 0xbf58476d1ce4e5b9;
    word = (word ^ word >> 27) * 0x94d049bb133111eb;
    return word ^ word >> 31;
}

/* A row is a bfloat16 scale and then the codes. Byte j holds value j, and in its higher bits the
   values that lie whole multiples of the codes' length further on.

   The codes and the scale are each rounded up or down so that their mean is right. The nearest level
   is the one that a large term is on already, so rounding to that would erase every small term. See
   journal/bugs/sum-rounds-the-lighter-worker-away.md. */
static inline __attribute__((always_inline)) void add_row(uint8_t *out, size_t start, const Term *terms, size_t count, int bits, uint64_t seed) {
    const int top = (1 << bits) - 1, bytes = ROW_VALUES * bits / 8;
    float total[ROW_VALUES] = {0};
    for (const Term *term = terms; term < terms + count; term++) {
        const uint8_t *row = (uint8_t *)term->view.buf + start;
        float scale = term->weight * (Word){(uint32_t)row[0] << 16 | (uint32_t)row[1] << 24}.value;
        for (int lane = 0; lane < 8 / bits; lane++)
            for (int at = 0; at < bytes; at++)
                total[lane * bytes + at] += scale * ((row[SCALE_BYTES + at] >> lane * bits & top) - top / 2.0f);
    }
    int32_t largest = 0;
    for (int at = 0; at < ROW_VALUES; at++) largest = GREATER(largest, magnitude(total[at]));
    /* The values' digits make each row and each sum of sums draw anew, wherever the row lies. */
    uint32_t hash = 0;
    for (uint32_t at = 0; at < ROW_VALUES; at++) hash += ((Word){.value = total[at]}.bits & ~EXPONENT) * TIE_FACTOR(at);
    const uint64_t draw = mixed(seed + hash);
    const Word exact = {.value = (Word){largest}.value * (2.0f / top)};
    /* A lone term keeps its codes and erases nothing, so a lone worker's run can be repeated exactly. */
    const Word scale = {exact.bits + (count > 1 ? draw >> 48 : 0x7fff + (exact.bits >> 16 & 1))};
    uint8_t codes[ROW_VALUES];
    for (int at = 0; at < ROW_VALUES; at++) {
        int32_t dither = ((uint32_t)draw + at * PLACE_STRIDE) & 0xffff;
        float level = total[at] / exact.value + top / 2.0f + (dither + 0.5f) / 0x10000;
        level = level > 0 ? level : 0; /* Also for the NaN that a row of zeros gives. */
        codes[at] = (int)(level < top ? level : top);
    }
    out[start] = scale.bits >> 16, out[start + 1] = scale.bits >> 24;
    for (int at = 0; at < bytes; at++) {
        uint8_t packed = 0;
        for (int lane = 0; lane < 8 / bits; lane++) packed |= codes[lane * bytes + at] << lane * bits;
        out[start + SCALE_BYTES + at] = packed;
    }
}

static size_t unit_bytes(int bits) { return bits == 32 ? sizeof(float) : row_bytes(bits); }

WIDE static void add_rows(uint8_t *out, size_t size, const Term *terms, size_t count, int bits, uint64_t seed) {
    for (size_t start = 0; start < size; start += unit_bytes(bits)) {
        if (bits == 4) add_row(out, start, terms, count, 4, seed);
        else add_row(out, start, terms, count, 2, seed);
    }
}

PyObject *add_up(PyObject *module, PyObject *args) {
    Py_buffer out;
    PyObject *list;
    int bits;
    unsigned long long step;
    if (!PyArg_ParseTuple(args, "w*O!iK", &out, &PyList_Type, &list, &bits, &step)) return NULL;
    size_t wanted = PyList_GET_SIZE(list), count = 0;
    Term *terms = zeroed(wanted + 1, sizeof *terms);
    if (!terms) PyErr_NoMemory();
    else if (!wanted || (bits != 32 && bits != 4 && bits != 2) || out.len % unit_bytes(bits))
        PyErr_SetString(PyExc_ValueError, "a sum has terms, of whole values at 32 bits or whole rows at 4 or 2");
    while (!PyErr_Occurred() && count < wanted && PyArg_Parse(PyList_GET_ITEM(list, count), "(y*f)", &terms[count].view, &terms[count].weight))
        if (terms[count++].view.len != out.len) PyErr_SetString(PyExc_ValueError, "each term is as long as the sum");
    if (!PyErr_Occurred()) {
        Py_BEGIN_ALLOW_THREADS
        if (bits == 32) add_floats(out.buf, out.len, terms, count);
        else add_rows(out.buf, out.len, terms, count, bits, mixed(step));
        Py_END_ALLOW_THREADS
    }
    while (count) PyBuffer_Release(&terms[--count].view);
    free(terms);
    PyBuffer_Release(&out);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}
