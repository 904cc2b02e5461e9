/* The packing of runs for x86 processors with AVX-512. */
#ifdef __x86_64__
#include <immintrin.h>

#define LANES 32
#define TARGET __attribute__((target("avx512f,avx512bw,bmi,popcnt")))
#include "pack_runs.h"

INLINE uint64_t find_outliers(const Value *values, int bits) {
    __m512i high = _mm512_set1_epi16(-(1 << bits));
    return _mm512_kunpackd(_mm512_test_epi16_mask((__m512i)AT(values, LANES), high),
                           _mm512_test_epi16_mask((__m512i)AT(values, 0), high));
}

PACKER(avx512);
#endif
