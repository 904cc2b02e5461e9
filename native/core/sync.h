/* The arithmetic of a sync under streaming DiLoCo. sync_rows.h has it, and sync.c runs it. */
#pragma once
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

/* A row of an offer is a bfloat16 scale and then the codes of so many values. */
enum { ROW_VALUES = 64, SCALE_BYTES = 2 };

/* A value is (code - top / 2) * scale, where the top code is 2, 3, 14 or 15. The even ones have a level for zero.
   Three levels cost too much for a whole model, so under the top code 2 only rows with a negative scale have them.
   The others have the top code 3. See journal/bugs/two-bits-move-masked-weights.md. */
static inline int top_of_row(int top, uint32_t scale) { return top == 2 ? 3 - (scale >> 31) : top; }
static inline bool is_top(int top) { return top == 2 || top == 3 || top == 14 || top == 15; }
static inline int bits_for(int top) { return top > 3 ? 4 : 2; }
static inline size_t row_bytes(int top) { return SCALE_BYTES + ROW_VALUES * (size_t)bits_for(top) / 8; }

/* If no level is zero, a zero lies midway between two. Always rounding such ties upwards would make
   untrained weights drift. A hash of the row's values therefore says which way they go: the sum of
   each value's bits times its factor. To round downwards, a row is encoded as its own negative and
   its codes are inverted. See journal/bugs/untrained-weights-drift.md. */
#define TIE_FACTOR(place) ((2 * (place) + 1) * 0x61c88647u)

/* All ones if ties go downwards, else zero. */
static inline uint32_t tie_mask(uint32_t hash) { return -(hash >> 31); }

/* Values are bfloat16 or float32, so their width is 2 or 4 bytes. */
typedef struct {
    const uint8_t *synced, *live;
    uint8_t *rows;
    int synced_width, live_width, top;
    int flipped; /* Each row's ties go the other way. */
} Offer;

typedef struct {
    double squares;         /* The sum of the squares of the scales. */
    uint32_t largest_scale; /* As the bits of a bfloat16, among which a NaN's come last. */
} Size;

typedef struct {
    uint8_t *synced, *momentum;
    const uint8_t *total, *own; /* The rows of the group's sum, and of this worker's offer. */
    uint8_t *shift;             /* In float32. Like `own`, it is NULL if this worker made no offer. */
    const uint8_t *epsilons;    /* For each row, the live values' float32 epsilon. It may be NULL. */
    int width, top;
    float share, beta, rate;
    uint32_t dither; /* Of the first value. */
} Step;

/* For each value of one row, all ones if it counts, or zero if it is held still. */
typedef struct { uint32_t total[ROW_VALUES], own[ROW_VALUES]; } Masks;

enum { PLACE_STRIDE = 27145, TURN_STRIDE = 40503 };

/* Rows that are added up, each times its weight. */
typedef struct { const uint8_t *rows; float weight; } Addend;
typedef struct {
    uint8_t *total;
    const Addend *addends;
    size_t count;
    int top;
    uint64_t seed;
} Addition;

/* One step of SplitMix64. */
static inline uint64_t mixed(uint64_t word) {
    word += 0x9e3779b97f4a7c15;
    word = (word ^ word >> 30) * 0xbf58476d1ce4e5b9;
    word = (word ^ word >> 27) * 0x94d049bb133111eb;
    return word ^ word >> 31;
}

/* One build of the arithmetic. Each function takes a number of whole rows. */
typedef struct {
    void (*offer)(Offer offer, size_t rows, Size *size);
    void (*step)(Step step, size_t rows);
    void (*masked_step)(Step step, const Masks *masks); /* Of one row. */
    void (*add)(uint8_t *live, const uint8_t *shift, size_t rows, uint32_t dither); /* float32 onto bfloat16. */
    void (*add_up)(Addition addition, size_t rows);
} Arithmetic;

extern const Arithmetic sync_avx512, sync_avx2, sync_portable;
