/* The arithmetic of a sync, on vectors of any width. Each of sync_*.c builds it for one processor.

   It must give the bits of torch/schemes/streaming/rule.py, so each float operation here is one of that
   file's, in the same order, and none may be fused with another. */
#include "sync.h"

#include <string.h>

#ifdef __FAST_MATH__
#error "Every worker must round alike, which -ffast-math would prevent."
#endif

typedef float Floats __attribute__((vector_size(4 * LANES)));
typedef uint32_t Words __attribute__((vector_size(4 * LANES)));
typedef int32_t Ints __attribute__((vector_size(4 * LANES)));

#define INLINE static inline __attribute__((always_inline)) TARGET
#define EACH_VECTOR(at) _Pragma("GCC unroll 16") for (int at = 0; at < ROW_VALUES; at += LANES)

/* The including file defines these. Each lane of a vector is one value in memory. */
INLINE Words load_bytes(const uint8_t *from);
INLINE Words load_halves(const uint8_t *from);
INLINE void store_bytes(uint8_t *to, Words words);
INLINE void store_halves(uint8_t *to, Words words);
INLINE void store_past_cache(uint8_t *to, Floats values); /* `to` is aligned as a vector is. */
INLINE void finish_stores(void);
INLINE Ints greater(Ints a, Ints b);
INLINE Ints lesser(Ints a, Ints b);
INLINE int32_t greatest(Ints values);

enum {
    MAGNITUDE = INT32_MAX, INFINITE = 0x7f800000, QUIET_NAN = 0x7fc00000, LINE_BYTES = 64,
    /* A block is hashed just before its first value is used, so the next one is fetched meanwhile. */
    AHEAD_BYTES = 96 << 10,
};
static const float SMALLEST_MOMENTUM = 1e-30f, JUST_UNDER = 0.9921875f, REACH = 0.625f;

INLINE Words choose(Ints condition, Words yes, Words no) { return (yes & (Words)condition) | (no & ~(Words)condition); }

/* Which NaN an operation gives depends on the processor, and on the order of its operands. */
INLINE Words settled(Floats values) { return choose(values != values, (Words){0} + QUIET_NAN, (Words)values); }

/* To the nearest bfloat16, in the high half. */
#define ROUNDED(bits) ((bits) + 0x7fff + ((bits) >> 16 & 1))

INLINE Floats load(const uint8_t *from, int at, const int width) {
    Floats values;
    if (width == 2) return (Floats)(load_halves(from + 2 * at) << 16);
    memcpy(&values, from + 4 * at, sizeof values);
    return values;
}

/* A bfloat16 takes the high half. */
INLINE void store(uint8_t *to, int at, Words bits, const int width) {
    if (width == 2) store_halves(to + 2 * at, bits >> 16);
    else memcpy(to + 4 * at, &bits, sizeof bits);
}

INLINE void fetch(const uint8_t *row, const int width, const int ahead_bytes) {
    for (int at = 0; at < ROW_VALUES * width; at += LINE_BYTES)
        __builtin_prefetch((const void *)((uintptr_t)row + ahead_bytes + at), 0, 2);
}

typedef union { uint32_t bits; float value; } Word;

INLINE float scale_of(const uint8_t *row) { return (Word){(uint32_t)row[0] << 16 | (uint32_t)row[1] << 24}.value; }

/* Byte j of the codes holds value j, and in its higher bits the values that lie whole multiples of
   the codes' length further on. */
INLINE Floats levels_of(const uint8_t *row, int at, const int top) {
    const int bits = bits_for(top), bytes = ROW_VALUES * bits / 8, mask = (1 << bits) - 1;
    Words codes = load_bytes(row + SCALE_BYTES + at % bytes) >> at / bytes * bits & mask;
    return __builtin_convertvector((Ints)codes, Floats) - top_of_row(top, (uint32_t)row[1] << 24) / 2.0f;
}

/* Before it is rounded. If the row `may_keep` a zero and has one, it takes the three levels. */
INLINE Word scale_for(const Floats *values, Word largest, bool may_keep, const int top) {
    Ints zeros = {0};
    if (top == 2) EACH_VECTOR(at) zeros |= (values[at / LANES] == 0) & 1;
    if (top == 2 && may_keep && largest.bits && largest.bits < INFINITE && greatest(zeros)) return (Word){.value = -largest.value};
    return (Word){.value = largest.value * (float)(2.0 / top_of_row(top, 0))};
}

/* Gives the scale's bits as a float32's. */
INLINE uint32_t subtract_row(Offer offer, Floats *moved, const int synced_width, const int live_width, const int top) {
    Ints sizes = {0}; /* Magnitudes are in the order of their bits, and a NaN's come after all. */
    fetch(offer.synced, synced_width, AHEAD_BYTES), fetch(offer.live, live_width, AHEAD_BYTES);
    EACH_VECTOR(at) {
        moved[at / LANES] = load(offer.synced, at, synced_width) - load(offer.live, at, live_width);
        sizes = greater(sizes, (Ints)moved[at / LANES] & MAGNITUDE);
    }
    Word largest = {greatest(sizes)}, scale = scale_for(moved, largest, true, top);
    return largest.bits > INFINITE ? QUIET_NAN : ROUNDED(scale.bits) & 0xffff0000;
}

INLINE uint32_t hash_row(const Floats *moved) {
    Words places, sums = {0};
    uint32_t hash = 0;
    for (int lane = 0; lane < LANES; lane++) places[lane] = lane;
    EACH_VECTOR(at) sums += (Words)moved[at / LANES] * TIE_FACTOR(places + at);
    for (int lane = 0; lane < LANES; lane++) hash += sums[lane];
    return hash;
}

INLINE void encode_row(uint8_t *row, const Floats *moved, Word scale, bool flipped, const int form) {
    const int top = top_of_row(form, scale.bits), bits = bits_for(form), bytes = ROW_VALUES * bits / 8, mask = (1 << bits) - 1;
    Words packed[ROW_VALUES / LANES] = {0};
    const uint32_t inverted = (scale.bits & MAGNITUDE) < INFINITE ? tie_mask(hash_row(moved) ^ (uint32_t)flipped << 31) : 0;
    const Word divisor = {scale.bits ^ inverted << 31};
    EACH_VECTOR(at) {
        Floats level = moved[at / LANES] / divisor.value;
        level = (Floats)((Words)level & (Words)(level == level)) + (top + 1) / 2.0f;
        Ints clamped = lesser(greater((Ints)level, (Ints){0}), (Ints)((Floats){0} + (float)top));
        Ints codes = __builtin_convertvector((Floats)clamped, Ints);
        packed[at % bytes / LANES] |= (Words)codes << at / bytes * bits;
    }
    row[0] = scale.bits >> 16, row[1] = scale.bits >> 24;
    const uint32_t tops = inverted & (0xff / mask * top + 1); /* An inverted code is taken from the top one. */
    EACH_VECTOR(at) if (at < bytes) store_bytes(row + SCALE_BYTES + at, (packed[at / LANES] ^ inverted) + tops);
}

/* A row's codes must wait for its scale, so they are worked out some rows later. */
INLINE void offer_rows(Offer offer, size_t rows, Size *size, const int synced_width, const int live_width, const int top) {
    enum { LAG = 4 };
    Floats moved[LAG][ROW_VALUES / LANES];
    Word scales[LAG];
    Size found = *size;
    for (size_t row = 0; row < rows + LAG; row++) {
        if (row >= LAG) {
            Word scale = scales[row % LAG];
            encode_row(offer.rows, moved[row % LAG], scale, offer.flipped, top);
            found.squares += (double)scale.value * scale.value;
            const uint32_t magnitude = (scale.bits & MAGNITUDE) >> 16;
            found.largest_scale = found.largest_scale > magnitude ? found.largest_scale : magnitude;
            offer.rows += row_bytes(top);
        }
        if (row < rows) {
            scales[row % LAG].bits = subtract_row(offer, moved[row % LAG], synced_width, live_width, top);
            offer.synced += ROW_VALUES * synced_width, offer.live += ROW_VALUES * live_width;
        }
    }
    *size = found;
}

INLINE Floats masked(Floats values, const uint32_t *mask, int at) {
    return (Floats)((Words)values & (Words)load((const uint8_t *)mask, at, 4));
}

/* There is no float32 copy of the part. The weights that this worker's offer stands for follow from
   the offer and the old synced weights, which are both at hand. */
INLINE void step_rows(Step step, size_t rows, const Masks *masks, const int width, const int top, const bool shifts) {
    const bool aligned = (uintptr_t)step.shift % sizeof(Floats) == 0;
    Words dither;
    for (int lane = 0; lane < LANES; lane++) dither[lane] = step.dither + lane * PLACE_STRIDE;
    for (; rows; rows--) {
        float scale = scale_of(step.total) * step.share, own_scale = shifts ? scale_of(step.own) : 0;
        float epsilon = 0;
        if (shifts && step.epsilons) memcpy(&epsilon, step.epsilons, sizeof epsilon), step.epsilons += sizeof epsilon;
        fetch(step.synced, width, AHEAD_BYTES), fetch(step.momentum, width, AHEAD_BYTES);
        fetch(step.total, 1, AHEAD_BYTES / 4);
        if (shifts) fetch(step.own, 1, AHEAD_BYTES / 4);
        EACH_VECTOR(at) {
            Floats old = load(step.synced, at, width), mean = levels_of(step.total, at, top) * scale;
            if (masks) mean = masked(mean, masks->total, at);
            Floats work = load(step.momentum, at, width) * step.beta + mean;
            Words kept = settled(work) & ~(Words)((Floats)((Words)work & MAGNITUDE) <= SMALLEST_MOMENTUM);
            store(step.momentum, at, width == 2 ? ROUNDED(kept) : kept, width);
            Words new = settled((work * step.beta + mean) * -step.rate + old);
            if (width == 2) new = (new + (dither & 0xffff)) & 0xffff0000, dither += LANES * PLACE_STRIDE;
            store(step.synced, at, new, width);
            if (!shifts) continue;
            Floats offered = levels_of(step.own, at, top) * own_scale;
            Floats level = (Floats)((Words)(old * JUST_UNDER) & INFINITE) * epsilon;
            offered = (Floats)((Words)offered & ~(Words)((Floats)((Words)offered & MAGNITUDE) + __builtin_fabsf(own_scale) * REACH < level));
            Floats shift = (Floats)new - (old - (masks ? masked(offered, masks->own, at) : offered));
            if (aligned) store_past_cache(step.shift + 4 * at, shift);
            else store(step.shift, at, (Words)shift, 4);
        }
        step.synced += ROW_VALUES * width, step.momentum += ROW_VALUES * width, step.total += row_bytes(top);
        if (shifts) step.own += row_bytes(top), step.shift += 4 * ROW_VALUES;
    }
    finish_stores();
}

/* These calls have constant arguments, so that each combination gets a loop of its own. */
#define FOR_TOP(top, call, ...) \
    ((top) == 14 ? call(__VA_ARGS__, 14) : (top) == 2 ? call(__VA_ARGS__, 2) : (top) == 15 ? call(__VA_ARGS__, 15) : call(__VA_ARGS__, 3))

static TARGET void offer(Offer offer, size_t rows, Size *size) {
    if (offer.synced_width == 2 && offer.live_width == 2) FOR_TOP(offer.top, offer_rows, offer, rows, size, 2, 2);
    else if (offer.synced_width == 2) FOR_TOP(offer.top, offer_rows, offer, rows, size, 2, 4);
    else if (offer.live_width == 2) FOR_TOP(offer.top, offer_rows, offer, rows, size, 4, 2);
    else FOR_TOP(offer.top, offer_rows, offer, rows, size, 4, 4);
}

INLINE void step_at(Step step, size_t rows, const Masks *masks, const int width, const int top) {
    if (step.own) step_rows(step, rows, masks, width, top, true);
    else step_rows(step, rows, masks, width, top, false);
}

static TARGET void step(Step step, size_t rows) {
    if (step.width == 2) FOR_TOP(step.top, step_at, step, rows, NULL, 2);
    else FOR_TOP(step.top, step_at, step, rows, NULL, 4);
}

static TARGET void masked_step(Step step, const Masks *masks) {
    if (step.width == 2) FOR_TOP(step.top, step_at, step, 1, masks, 2);
    else FOR_TOP(step.top, step_at, step, 1, masks, 4);
}

static TARGET void add(uint8_t *live, const uint8_t *shift, size_t rows, uint32_t first_dither) {
    Words dither;
    for (int lane = 0; lane < LANES; lane++) dither[lane] = first_dither + lane * PLACE_STRIDE;
    for (; rows; rows--, live += 2 * ROW_VALUES, shift += 4 * ROW_VALUES) {
        fetch(live, 2, AHEAD_BYTES / 16), fetch(shift, 4, AHEAD_BYTES / 8);
        EACH_VECTOR(at) {
            Words sum = settled(load(live, at, 2) + load(shift, at, 4));
            store(live, at, sum + (dither & 0xffff), 2);
            dither += LANES * PLACE_STRIDE;
        }
    }
}

#include "sum_rows.h"

#define ARITHMETIC(name) const Arithmetic sync_##name = {offer, step, masked_step, add, add_up}
