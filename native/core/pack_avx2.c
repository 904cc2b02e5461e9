/* The packing of runs for x86 processors with AVX2. */
#ifdef __x86_64__
#define LANES 16
#define TARGET __attribute__((target("avx2,bmi,popcnt")))
#include "pack_runs.h"

PACKER(avx2);
#endif
