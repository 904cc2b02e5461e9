/* The packing of runs for any processor. */
#define LANES 8
#define TARGET
#include "pack_runs.h"

INLINE uint64_t find_outliers(const Value *values, int bits) {
    typedef int8_t Flags __attribute__((vector_size(LANES)));
    uint64_t outliers = 0;
    UNROLLED(int at = 0; at < 64; at += LANES) {
        uint64_t flags = (uint64_t)__builtin_convertvector(AT(values, at) >> bits != 0, Flags);
        outliers |= (flags & 0x8040201008040201) * 0x0101010101010101 >> 56 << at; /* The sum of its bytes. */
    }
    return outliers;
}

PACKER(portable);
