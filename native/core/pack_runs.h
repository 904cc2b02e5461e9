/* Packs runs of 16-bit values, on vectors of any width. Each of pack_*.c builds it for one processor.

   The method is a patched frame of reference. With its sign rotated to the lowest bit, a float's
   bits rise with its magnitude, and neighboring weights have like magnitudes. So a run keeps only
   the low bits of each value's distance from a base, and a patch for each of the few that need more.

   A packed block starts with one byte. Its low two bits count the bytes before the block's first
   float, which follow as they are. The rest is padded with zeros and cut into stretches of 2,048
   bytes. Each stretch is two runs of 512 values: its two halves or, if bit 2 of the first byte is
   set, the low and then the high halves of its 32-bit words. A run is, in little-endian order:

   1 byte          The width in bits: 0 if every value equals the base, 16 if the values follow as
                   they are, or else 11, 12 or 14.
   1 byte          The number of patches.
   2 bytes         The base. A value's distance is its bits, rotated left by one, minus the base.
   64 x width      The low bits of the distances. Values and these 16-bit words both lie in rows of
                   32. Each column of words holds that column of distances, from the lowest bit up.
   2 x patches     A value's place in the low 9 bits, and above them the rest of its distance. */
#include "pack.h"

#include <string.h>

typedef uint16_t Value __attribute__((aligned(1), may_alias));
typedef uint16_t Values __attribute__((vector_size(2 * LANES), aligned(1), may_alias));
typedef struct __attribute__((packed, may_alias)) { uint8_t bits, patches; uint16_t base; } RunHeader;

/* Each column of a run is packed by itself, so that no bit crosses the lanes of a vector. */
enum { ROWS = 16, COLUMNS = RUN_VALUES / ROWS, PLACE_BITS = 9, NOISE = -1 };
enum { MOST_PATCHES = RUN_VALUES / 16 }; /* They cost as much as one more bit for each value. */

#define INLINE static inline __attribute__((always_inline)) TARGET
#define UNROLLED _Pragma("GCC unroll 16") for
#define AT(values, place) (*(Values *)((values) + (place)))

INLINE Values sign_last(Values values) { return values << 1 | values >> 15; }
INLINE Values sign_first(Values values) { return values >> 1 | values << 15; }

/* The mean of the top bytes of a sample, with the sign last. Zeros would drag it down, so they do not count. */
INLINE uint16_t find_middle(const Value *values) {
    Values sums = {0}, counts = {0};
    UNROLLED(int row = 0; row < ROWS; row += 2)
        UNROLLED(int column = 0; column < COLUMNS; column += LANES) {
            Values tops = AT(values, row * COLUMNS + column) << 1 >> 8;
            sums += tops, counts -= (Values)(tops != 0);
        }
    uint16_t lanes[2][LANES], sum = 0, count = 0;
    AT(lanes[0], 0) = sums, AT(lanes[1], 0) = counts;
    _Pragma("GCC unroll 1") for (int lane = 0; lane < LANES; lane++) sum += lanes[0][lane], count += lanes[1][lane];
    return count ? ((uint32_t)sum << 8) / count + 128 : 0;
}

/* NULL if the run needs too many patches at this width. */
INLINE uint8_t *pack_in(int bits, const Value *values, uint16_t middle, uint8_t *to) {
    /* Magnitudes tail off slowly below their mean, and fast above it. */
    uint16_t below = 21 << (bits - 5), base = middle > below ? middle - below : 0;
    Value *words = (Value *)(to + sizeof(RunHeader)), *patches = words + bits * COLUMNS;
    uint16_t distances[RUN_VALUES] __attribute__((aligned(64)));
    uint64_t outliers[RUN_VALUES / 64] __attribute__((aligned(64))); /* A bit for each value, column by column. */
    for (int column = 0; column < COLUMNS; column += LANES) {
        Values word = {0}, rows = {0};
        UNROLLED(int row = 0; row < ROWS; row++) {
            int place = row * COLUMNS + column, shift = row * bits % 16;
            Values distance = AT(distances, place) = sign_last(AT(values, place)) - base;
            Values low = distance & (uint16_t)((1 << bits) - 1);
            rows |= (Values)(low != distance) & (uint16_t)(1 << row);
            word |= low << shift;
            if (shift + bits >= 16) AT(words, row * bits / 16 * COLUMNS + column) = word, word = low >> (16 - shift);
        }
        AT((Value *)outliers, column) = rows;
    }
    unsigned count = 0, pending = 0; /* A bit for each word of the outliers that has any left. */
    UNROLLED(int at = 0; at < RUN_VALUES / 64; at++) count += __builtin_popcountll(outliers[at]), pending |= (outliers[at] != 0) << at;
    if (count > MOST_PATCHES) return NULL;
    for (unsigned patch = 0; patch < count; patch++) { /* One loop, since the end of each is mispredicted. */
        unsigned at = __builtin_ctz(pending), bit = 64 * at + __builtin_ctzll(outliers[at]);
        unsigned place = bit % ROWS * COLUMNS + bit / ROWS;
        patches[patch] = distances[place] >> bits << PLACE_BITS | place;
        outliers[at] &= outliers[at] - 1;
        pending &= pending - !outliers[at];
    }
    *(RunHeader *)to = (RunHeader){bits, count, base};
    return (uint8_t *)(patches + count);
}

/* The low halves of 32-bit floats are NOISE, unless the floats were widened from 16 bits. */
static TARGET uint8_t *pack_run(const Value *values, int middle, uint8_t *to) {
    if (values[0] == values[RUN_VALUES - 1] && !memcmp(values, values + 1, RUN_BYTES - sizeof *values)) {
        *(RunHeader *)to = (RunHeader){0, 0, values[0]};
        return to + sizeof(RunHeader);
    }
    if (middle != NOISE) { /* 11 bits span eight exponents of bfloat16, and 14 bits eight of float16. */
        uint8_t *end = pack_in(11, values, middle, to) ?: pack_in(12, values, middle, to) ?: pack_in(14, values, middle, to);
        if (end) return end;
    }
    *(RunHeader *)to = (RunHeader){16};
    UNROLLED(int place = 0; place < RUN_VALUES; place += LANES) AT((Value *)(to + sizeof(RunHeader)), place) = AT(values, place);
    return to + sizeof(RunHeader) + RUN_BYTES;
}

INLINE void unpack_from(int bits, const Value *words, uint16_t base, Value *values) {
    for (int column = 0; column < COLUMNS; column += LANES)
        UNROLLED(int row = 0; row < ROWS; row++) {
            int place = row * bits / 16 * COLUMNS + column, shift = row * bits % 16;
            Values distance = AT(words, place) >> shift;
            if (shift + bits > 16) distance |= AT(words, place + COLUMNS) << (16 - shift);
            AT(values, row * COLUMNS + column) = sign_first((distance & (uint16_t)((1 << bits) - 1)) + base);
        }
}

static TARGET const uint8_t *unpack_run(const uint8_t *from, const uint8_t *end, Value *values) {
    if (!from || (size_t)(end - from) < sizeof(RunHeader)) return NULL;
    RunHeader run = *(const RunHeader *)from;
    if ((size_t)(end - from) < sizeof run + (run.bits * COLUMNS + run.patches) * sizeof(Value)) return NULL;
    const Value *words = (const Value *)(from + sizeof run), *patch = words + run.bits * COLUMNS;
    switch (run.bits) {
    case 0: UNROLLED(int place = 0; place < RUN_VALUES; place += LANES) AT(values, place) = (Values){0} + run.base; break;
    case 11: unpack_from(11, words, run.base, values); break;
    case 12: unpack_from(12, words, run.base, values); break;
    case 14: unpack_from(14, words, run.base, values); break;
    case 16: UNROLLED(int place = 0; place < RUN_VALUES; place += LANES) AT(values, place) = AT(words, place); break;
    default: return NULL;
    }
    for (; run.patches; run.patches--, patch++) { /* It adds to the magnitude, and leaves the sign. */
        Value *value = values + *patch % RUN_VALUES;
        *value = (*value & 0x8000) | ((*value + (*patch >> PLACE_BITS << run.bits >> 1)) & 0x7fff);
    }
    return (const uint8_t *)patch;
}

static TARGET uint8_t *pack_stretch(const uint8_t *restrict stretch, bool wide, uint8_t *restrict to) {
    const Value *values = (const Value *)stretch;
    if (!wide) { /* Finding a middle is a long chain of steps, so two are found side by side. */
        int first = find_middle(values), second = find_middle(values + RUN_VALUES);
        return pack_run(values + RUN_VALUES, second, pack_run(values, first, to));
    }
    uint16_t halves[2][RUN_VALUES] __attribute__((aligned(64)));
    for (size_t at = 0; at < RUN_VALUES; at++) halves[0][at] = values[2 * at], halves[1][at] = values[2 * at + 1];
    int middle = find_middle(halves[1]);
    return pack_run(halves[1], middle, pack_run(halves[0], NOISE, to));
}

static TARGET const uint8_t *unpack_stretch(const uint8_t *restrict from, const uint8_t *end, bool wide, uint8_t *restrict stretch) {
    Value *values = (Value *)stretch;
    if (!wide) return unpack_run(unpack_run(from, end, values), end, values + RUN_VALUES);
    uint16_t halves[2][RUN_VALUES] __attribute__((aligned(64)));
    if (!(from = unpack_run(unpack_run(from, end, halves[0]), end, halves[1]))) return NULL;
    for (size_t at = 0; at < RUN_VALUES; at++) values[2 * at] = halves[0][at], values[2 * at + 1] = halves[1][at];
    return from;
}

#define PACKER(name) const Packer pack_##name = {pack_stretch, unpack_stretch}
