/* The packing of runs for x86 processors with AVX-512. */
#ifdef __x86_64__
#define LANES 32
#define TARGET __attribute__((target("avx512f,avx512bw,bmi,popcnt")))
#include "pack_runs.h"

PACKER(avx512);
#endif
