/* The arithmetic of a sync for x86 processors with AVX2. */
#ifdef __x86_64__
#include <immintrin.h>

#define LANES 8
#define TARGET __attribute__((target("avx2")))
#include "sync_rows.h"

INLINE __m128i high(Words words) { return _mm256_extracti128_si256((__m256i)words, 1); }
INLINE __m128i low(Words words) { return _mm256_castsi256_si128((__m256i)words); }
INLINE __m128i halves(Words words) { return _mm_packus_epi32(low(words), high(words)); }

INLINE Words load_bytes(const uint8_t *from) { return (Words)_mm256_cvtepu8_epi32(_mm_loadl_epi64((const void *)from)); }
INLINE Words load_halves(const uint8_t *from) { return (Words)_mm256_cvtepu16_epi32(_mm_loadu_si128((const void *)from)); }
INLINE void store_bytes(uint8_t *to, Words words) { _mm_storel_epi64((void *)to, _mm_packus_epi16(halves(words), halves(words))); }
INLINE void store_halves(uint8_t *to, Words words) { _mm_storeu_si128((void *)to, halves(words)); }
INLINE void store_past_cache(uint8_t *to, Floats values) { _mm256_stream_ps((void *)to, values); }
INLINE void finish_stores(void) { _mm_sfence(); }
INLINE Ints lesser(Ints a, Ints b) { return (Ints)_mm256_min_epi32((__m256i)a, (__m256i)b); }
INLINE Ints greater(Ints a, Ints b) { return (Ints)_mm256_max_epi32((__m256i)a, (__m256i)b); }

INLINE int32_t greatest(Ints values) {
    __m128i most = _mm_max_epi32(low((Words)values), high((Words)values));
    most = _mm_max_epi32(most, _mm_unpackhi_epi64(most, most));
    return _mm_cvtsi128_si32(_mm_max_epi32(most, _mm_shuffle_epi32(most, 1)));
}

ARITHMETIC(avx2);
#endif
