/* The passes of a sync over one part: its offer, its outer step, and the addition of the shift.

   A part is its synced weights and then their momentum. A pass hashes each block of it just before
   the first read and just after the last write, while the block is in the cache. */
#include "core.h"
#include "sync.h"

#include <fenv.h>
#include <math.h>

enum { RUN_VALUES = 4096, ADDED_VALUES = 1 << 18, MAX_THREADS = 16 };
/* Every scale of an offer is under this bfloat16, about 1e18, so no run of offers can overflow. */
enum { SCALE_LIMIT = 0x5d5e };

static const Arithmetic *const builds[VARIANTS] = EACH_VARIANT(sync);

typedef struct { int64_t start, stop; } Range;
typedef struct { const Range *next, *end; } Ranges;

typedef struct Share Share;
typedef struct {
    Variant variant;
    size_t values;
    void (*work)(Share *share, size_t start, size_t stop); /* On a run of values. */
    const uint8_t *part;
    int width, halves;       /* It goes through the weights, or the momentum too. */
    uint8_t *before, *after; /* The blocks' hashes. A pass that only reads has no `after`. */
    Offer offer;
    Step step;
    Ranges still, own_still;
    uint8_t *live;
    const uint8_t *shift;
} Pass;

/* One thread's values. */
struct Share {
    const Pass *pass;
    size_t start, stop;
    Ranges still, own_still;
    Size size;
};

static size_t rows_in(size_t values) { return (values + ROW_VALUES - 1) / ROW_VALUES; }

static void offer_run(Share *share, size_t start, size_t stop) {
    const Arithmetic *build = builds[share->pass->variant];
    Offer offer = share->pass->offer;
    size_t rows = (stop - start) / ROW_VALUES, rest = (stop - start) % ROW_VALUES;
    offer.synced += start * offer.synced_width, offer.live += start * offer.live_width;
    offer.rows += start / ROW_VALUES * row_bytes(offer.top);
    build->offer(offer, rows, &share->size);
    if (!rest) return;
    uint8_t synced[4 * ROW_VALUES] = {0}, live[4 * ROW_VALUES] = {0};
    offer.synced = memcpy(synced, offer.synced + rows * ROW_VALUES * offer.synced_width, rest * offer.synced_width);
    offer.live = memcpy(live, offer.live + rows * ROW_VALUES * offer.live_width, rest * offer.live_width);
    offer.rows += rows * row_bytes(offer.top);
    build->offer(offer, 1, &share->size);
}

static Step step_from(Step step, size_t start) {
    size_t row = start / ROW_VALUES * row_bytes(step.top);
    step.synced += start * step.width, step.momentum += start * step.width, step.total += row;
    if (step.own) step.own += row, step.shift += start * sizeof(float);
    if (step.epsilons) step.epsilons += start / ROW_VALUES * sizeof(float);
    step.dither += (uint32_t)start * PLACE_STRIDE;
    return step;
}

/* The first value from `start` on that lies in one of the ranges, which are in order. */
static size_t next_within(Ranges *ranges, size_t start) {
    while (ranges->next < ranges->end && (size_t)ranges->next->stop <= start) ranges->next++;
    return ranges->next < ranges->end ? GREATER((size_t)ranges->next->start, start) : SIZE_MAX;
}

/* A row that is short, or of which some values are held still, is stepped in a copy. */
static void step_odd_row(Share *share, size_t start, size_t count) {
    Step step = step_from(share->pass->step, start), copy = step;
    uint8_t synced[4 * ROW_VALUES] = {0}, momentum[4 * ROW_VALUES] = {0}, shift[4 * ROW_VALUES];
    Masks masks;
    for (size_t at = 0; at < ROW_VALUES; at++) {
        masks.total[at] = next_within(&share->still, start + at) == start + at ? 0 : UINT32_MAX;
        masks.own[at] = next_within(&share->own_still, start + at) == start + at ? 0 : UINT32_MAX;
    }
    copy.synced = memcpy(synced, step.synced, count * step.width);
    copy.momentum = memcpy(momentum, step.momentum, count * step.width);
    copy.shift = shift;
    builds[share->pass->variant]->masked_step(copy, &masks);
    memcpy(step.synced, synced, count * step.width);
    memcpy(step.momentum, momentum, count * step.width);
    if (step.own) memcpy(step.shift, shift, count * sizeof(float));
}

static void step_run(Share *share, size_t start, size_t stop) {
    while (start < stop) {
        size_t still = next_within(&share->still, start), own_still = next_within(&share->own_still, start);
        size_t rows = (LESSER(LESSER(still, own_still), stop) - start) / ROW_VALUES;
        if (rows) builds[share->pass->variant]->step(step_from(share->pass->step, start), rows);
        else step_odd_row(share, start, LESSER(stop - start, (size_t)ROW_VALUES));
        start += GREATER(rows, 1) * ROW_VALUES;
    }
}

static void add_run(const void *context, size_t start, size_t stop) {
    const Pass *pass = context;
    fenv_t own;
    fegetenv(&own), fesetenv(FE_DFL_ENV);
    size_t rest = (stop - start) % ROW_VALUES, end = stop - rest;
    builds[pass->variant]->add(pass->live + 2 * start, pass->shift + 4 * start, (end - start) / ROW_VALUES, pass->step.dither + start * PLACE_STRIDE);
    if (rest) {
        uint8_t live[2 * ROW_VALUES] = {0}, shift[4 * ROW_VALUES] = {0};
        builds[pass->variant]->add(memcpy(live, pass->live + 2 * end, 2 * rest), memcpy(shift, pass->shift + 4 * end, 4 * rest), 1,
                                   pass->step.dither + end * PLACE_STRIDE);
        memcpy(pass->live + 2 * end, live, 2 * rest);
    }
    fesetenv(&own);
}

static size_t offset_of(const Pass *pass, int half, size_t value) { return (half * pass->values + value) * pass->width; }

static void hash_into(const Pass *pass, uint8_t *hashes, size_t block) {
    size_t size = block_size(offset_of(pass, 2, 0), block);
    hash_block(pass->part + block * BLOCK_BYTES, size, hashes + block * HASH_BYTES);
}

/* It hashes the blocks that lie wholly within its share of the weights, or of the momentum. */
static void *go_through(void *argument) {
    Share *share = argument;
    const Pass *pass = share->pass;
    size_t read[2], written[2], end[2];
    for (int half = 0; half < pass->halves; half++) {
        read[half] = written[half] = block_count(offset_of(pass, half, share->start));
        end[half] = offset_of(pass, half, share->stop) / BLOCK_BYTES;
    }
    fenv_t own; /* A program may have told this thread to flush subnormal numbers. */
    fegetenv(&own), fesetenv(FE_DFL_ENV);
    for (size_t start = share->start, stop; start < share->stop; start = stop) {
        stop = LESSER(start + RUN_VALUES, share->stop);
        for (int half = 0; half < pass->halves; half++)
            while (read[half] < LESSER(block_count(offset_of(pass, half, stop)), end[half])) hash_into(pass, pass->before, read[half]++);
        pass->work(share, start, stop);
        for (int half = 0; half < pass->halves && pass->after; half++)
            while (written[half] < offset_of(pass, half, stop) / BLOCK_BYTES) hash_into(pass, pass->after, written[half]++);
    }
    fesetenv(&own);
    return NULL;
}

/* The other blocks: those in which a share ends. */
static void hash_seams(const Pass *pass, const Share *shares, size_t count, uint8_t *hashes) {
    size_t done = SIZE_MAX;
    for (int half = 0; half < pass->halves; half++)
        for (const Share *share = shares; share < shares + count; share++) {
            size_t end = offset_of(pass, half, share->stop);
            if (end % BLOCK_BYTES && end / BLOCK_BYTES != done) hash_into(pass, hashes, done = end / BLOCK_BYTES);
        }
}

static Size run_pass(const Pass *pass, int threads) {
    Share shares[MAX_THREADS];
    pthread_t helpers[MAX_THREADS];
    size_t count = GREATER(LESSER(threads, MAX_THREADS), 1), rows = rows_in(pass->values), started = 1;
    Size size = {0};
    for (size_t at = 0; at < count; at++) {
        size_t start = rows * at / count * ROW_VALUES, stop = rows * (at + 1) / count * ROW_VALUES;
        shares[at] = (Share){pass, start, LESSER(stop, pass->values), pass->still, pass->own_still};
    }
    Py_BEGIN_ALLOW_THREADS
    hash_seams(pass, shares, count, pass->before);
    while (started < count && start_thread(go_through, &shares[started], &helpers[started])) started++;
    go_through(shares);
    for (size_t at = 1; at < count; at++) {
        if (at < started) pthread_join(helpers[at], NULL);
        else go_through(&shares[at]);
    }
    if (pass->after) hash_seams(pass, shares, count, pass->after);
    Py_END_ALLOW_THREADS
    for (size_t at = 0; at < count; at++) {
        size.squares += shares[at].size.squares;
        size.largest_scale = GREATER(size.largest_scale, shares[at].size.largest_scale);
    }
    return size;
}

static bool require(bool condition, const char *rule) {
    if (!condition) PyErr_SetString(PyExc_ValueError, rule);
    return condition;
}

static bool take_part(Pass *pass, const Py_buffer *part, int width, int top, int halves) {
    if (!require(width == 2 || width == 4, "a value has 2 or 4 bytes") || !require(is_top(top), "the top code is 3, 14 or 15") ||
        !require(part->len && part->len % (2 * width) == 0, "a part is some weights, and as many values of momentum"))
        return false;
    pass->part = part->buf, pass->values = part->len / (2 * width), pass->width = width, pass->halves = halves;
    return true;
}

static bool require_rows(const Pass *pass, const Py_buffer *rows, int top) {
    return require((size_t)rows->len >= rows_in(pass->values) * row_bytes(top), "there is a row for each 64 values");
}

static bool take_ranges(const Py_buffer *view, Ranges *ranges) {
    if (!view->len) return true;
    if (!require(view->len % sizeof(Range) == 0 && (uintptr_t)view->buf % sizeof(int64_t) == 0, "ranges are pairs of int64")) return false;
    *ranges = (Ranges){view->buf, (const Range *)view->buf + view->len / sizeof(Range)};
    int64_t last = 0;
    for (const Range *each = ranges->next; each < ranges->end; last = each++->stop)
        if (!require(last <= each->start && each->start < each->stop, "ranges are in order, and not empty")) return false;
    return true;
}

static PyObject *new_hashes(const Pass *pass, uint8_t **hashes) {
    PyObject *bytes = PyBytes_FromStringAndSize(NULL, block_count(offset_of(pass, pass->halves, 0)) * HASH_BYTES);
    if (bytes) *hashes = (uint8_t *)PyBytes_AS_STRING(bytes);
    return bytes;
}

static void release(Py_buffer **views) {
    while (*views) PyBuffer_Release(*views++);
}

PyObject *sync_offer(PyObject *module, PyObject *args) {
    Pass pass = {.work = offer_run};
    Py_buffer part, live, rows;
    int width, top, threads, flipped = 0;
    PyObject *before, *result = NULL;
    if (!PyArg_ParseTuple(args, "O&iy*iy*w*i|p", variant_converter, &pass.variant, &threads, &part, &width, &live, &rows, &top, &flipped)) return NULL;
    if (take_part(&pass, &part, width, top, 1) && require_rows(&pass, &rows, top) &&
        require((size_t)live.len == 2 * pass.values || (size_t)live.len == 4 * pass.values, "there is a live value for each weight") &&
        (before = new_hashes(&pass, &pass.before))) {
        pass.offer = (Offer){part.buf, live.buf, rows.buf, width, live.len / pass.values, top, flipped};
        Size size = run_pass(&pass, threads);
        result = Py_BuildValue("Nd", before, size.largest_scale < SCALE_LIMIT ? sqrt(size.squares) : INFINITY);
    }
    release((Py_buffer *[]){&part, &live, &rows, NULL});
    return result;
}

PyObject *sync_step(PyObject *module, PyObject *args) {
    Pass pass = {.work = step_run};
    Py_buffer part, total, still, own = {0}, own_still = {0}, shift = {0}, epsilons = {0};
    Step *step = &pass.step;
    unsigned turn;
    int threads;
    PyObject *before = NULL, *after = NULL, *result = NULL;
    if (!PyArg_ParseTuple(args, "O&iw*iy*ifffIy*|y*y*w*y*", variant_converter, &pass.variant, &threads, &part, &step->width, &total,
                          &step->top, &step->share, &step->beta, &step->rate, &turn, &still, &own, &own_still, &shift, &epsilons))
        return NULL;
    if (take_part(&pass, &part, step->width, step->top, 2) && require_rows(&pass, &total, step->top) &&
        take_ranges(&still, &pass.still) && take_ranges(&own_still, &pass.own_still) &&
        (!own.obj || (require_rows(&pass, &own, step->top) && require((size_t)shift.len == 4 * pass.values, "the shift has a float32 for each weight"))) &&
        require(!epsilons.len || (size_t)epsilons.len == 4 * rows_in(pass.values), "there is a float32 epsilon for each row") &&
        (before = new_hashes(&pass, &pass.before)) && (after = new_hashes(&pass, &pass.after))) {
        step->synced = part.buf, step->momentum = step->synced + part.len / 2, step->total = total.buf;
        step->own = own.buf, step->shift = shift.buf, step->dither = turn * TURN_STRIDE;
        step->epsilons = epsilons.len ? epsilons.buf : NULL;
        run_pass(&pass, threads);
        result = PyTuple_Pack(2, before, after);
    }
    Py_XDECREF(before);
    Py_XDECREF(after);
    release((Py_buffer *[]){&part, &total, &still, &own, &own_still, &shift, &epsilons, NULL});
    return result;
}

PyObject *sync_add(PyObject *module, PyObject *args) {
    Pass pass = {0};
    Py_buffer live, shift;
    int threads;
    unsigned turn;
    if (!PyArg_ParseTuple(args, "O&iw*y*I", variant_converter, &pass.variant, &threads, &live, &shift, &turn)) return NULL;
    if (require(live.len % 2 == 0 && shift.len == 2 * live.len, "the shift has a float32 for each bfloat16")) {
        pass.values = live.len / 2, pass.live = live.buf, pass.shift = shift.buf, pass.step.dither = turn * TURN_STRIDE;
        Py_BEGIN_ALLOW_THREADS
        share_out((Runs){add_run, &pass, pass.values, ADDED_VALUES}, threads);
        Py_END_ALLOW_THREADS
    }
    release((Py_buffer *[]){&live, &shift, NULL});
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}
