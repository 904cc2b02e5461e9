/* The arithmetic of a sync for any processor, on the compiler's own vectors of 128 bits. */
#define LANES 4
#define TARGET
#include "sync_rows.h"

INLINE Words load_bytes(const uint8_t *from) { return (Words){from[0], from[1], from[2], from[3]}; }

typedef uint16_t Halves __attribute__((vector_size(2 * LANES)));

INLINE Words load_halves(const uint8_t *from) {
    Halves halves;
    memcpy(&halves, from, sizeof halves);
    return __builtin_convertvector(halves, Words);
}

INLINE void store_bytes(uint8_t *to, Words words) {
    for (int lane = 0; lane < LANES; lane++) to[lane] = words[lane];
}

INLINE void store_halves(uint8_t *to, Words words) {
    Halves halves = __builtin_convertvector(words, Halves);
    memcpy(to, &halves, sizeof halves);
}

INLINE void store_past_cache(uint8_t *to, Floats values) { memcpy(to, &values, sizeof values); }
INLINE void finish_stores(void) {}
INLINE Ints lesser(Ints a, Ints b) { return (Ints)choose(a < b, (Words)a, (Words)b); }
INLINE Ints greater(Ints a, Ints b) { return (Ints)choose(a > b, (Words)a, (Words)b); }

INLINE int32_t greatest(Ints values) {
    values = greater(values, (Ints){values[2], values[3], values[0], values[1]});
    return values[0] > values[1] ? values[0] : values[1];
}

ARITHMETIC(portable);
