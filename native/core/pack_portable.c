/* The packing of runs for any processor. */
#define LANES 8
#define TARGET
#include "pack_runs.h"

PACKER(portable);
