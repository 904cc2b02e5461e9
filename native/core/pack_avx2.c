/* The packing of runs for x86 processors with AVX2. */
#ifdef __x86_64__
#include <immintrin.h>

#define LANES 16
#define TARGET __attribute__((target("avx2,bmi,popcnt")))
#include "pack_runs.h"

INLINE uint32_t find_fitting(const Value *values, int bits) {
    __m256i high = _mm256_packus_epi16((__m256i)(AT(values, 0) >> bits), (__m256i)(AT(values, LANES) >> bits));
    return _mm256_movemask_epi8(_mm256_cmpeq_epi8(_mm256_permute4x64_epi64(high, 0xd8), _mm256_setzero_si256()));
}

INLINE uint64_t find_outliers(const Value *values, int bits) {
    return ~(find_fitting(values, bits) | (uint64_t)find_fitting(values + 32, bits) << 32);
}

PACKER(avx2);
#endif
