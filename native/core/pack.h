/* Lossless packing of floats. pack_runs.h packs one run of values, and pack.c a block of runs. */
#pragma once
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

_Static_assert(__BYTE_ORDER__ == __ORDER_LITTLE_ENDIAN__, "The packed form is little-endian.");

/* A value has 16 bits. A stretch of a block is two runs: its halves, or for 32-bit floats the low
   and the high halves of their words. */
enum { RUN_VALUES = 512, RUN_BYTES = 2 * RUN_VALUES, STRETCH_BYTES = 2 * RUN_BYTES };
/* Packing a stretch writes to no more than so many bytes, though it keeps fewer. */
enum { STRETCH_ROOM = 2 * STRETCH_BYTES };

/* One build of pack_runs.h. All write the same bytes. */
typedef struct {
    /* Returns the end of what it has written. */
    uint8_t *(*pack)(const uint8_t *stretch, bool wide, uint8_t *to);
    /* Returns the end of what it has read, or NULL if that is no packed stretch. */
    const uint8_t *(*unpack)(const uint8_t *from, const uint8_t *end, bool wide, uint8_t *stretch);
} Packer;

extern const Packer pack_avx512, pack_avx2, pack_portable;
