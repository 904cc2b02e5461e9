/* The arithmetic of a sync for x86 processors with AVX-512. */
#ifdef __x86_64__
#include <immintrin.h>

#define LANES 16
#define TARGET __attribute__((target("avx512f,avx512bw,avx512dq,avx512vl")))
#include "sync_rows.h"

INLINE Words load_bytes(const uint8_t *from) { return (Words)_mm512_cvtepu8_epi32(_mm_loadu_si128((const void *)from)); }
INLINE Words load_halves(const uint8_t *from) { return (Words)_mm512_cvtepu16_epi32(_mm256_loadu_si256((const void *)from)); }
INLINE void store_bytes(uint8_t *to, Words words) { _mm_storeu_si128((void *)to, _mm512_cvtepi32_epi8((__m512i)words)); }
INLINE void store_halves(uint8_t *to, Words words) { _mm256_storeu_si256((void *)to, _mm512_cvtepi32_epi16((__m512i)words)); }
INLINE void store_past_cache(uint8_t *to, Floats values) { _mm512_stream_ps((void *)to, values); }
INLINE void finish_stores(void) { _mm_sfence(); }
INLINE Ints lesser(Ints a, Ints b) { return (Ints)_mm512_min_epi32((__m512i)a, (__m512i)b); }
INLINE Ints greater(Ints a, Ints b) { return (Ints)_mm512_max_epi32((__m512i)a, (__m512i)b); }
INLINE int32_t greatest(Ints values) { return _mm512_reduce_max_epi32((__m512i)values); }

ARITHMETIC(avx512);
#endif
