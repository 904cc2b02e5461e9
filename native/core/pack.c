/* Lossless packing of a block of floats, as fast as memory is read. Blocks carry no types, so a
   sample says how wide the floats are and where they start. A wrong guess costs only bytes. */
#include "core.h"
#include "pack.h"

/* A packed block starts with its kind: how many bytes precede its first float, and these flags. */
enum { LEAD_MASK = 3, WIDE = 4, NOISE = -1 };
enum { SAMPLES = 32, AHEAD_BYTES = 4 * STRETCH_BYTES };
_Static_assert(PACKING_ROOM >= BLOCK_BYTES + STRETCH_ROOM, "Packing stops only between stretches.");

static const Packer *const packers[VARIANTS] = EACH_VARIANT(pack);

/* The byte that holds a float's exponent is close to the same byte of the next 32-bit word. */
static int guess_kind(const uint8_t *block, size_t size) {
    int close[4] = {0}, varied = 0, top = 3;
    for (size_t at = 0; at < SAMPLES; at++) {
        const uint8_t *sample = block + at * ((size / SAMPLES - 1) & ~3);
        if (!memcmp(sample, sample + 4, 4)) continue;
        varied++;
        for (int byte = 0; byte < 4; byte++) {
            int first = sample[byte] & 0x7f, second = sample[byte + 4] & 0x7f;
            close[byte] += (first != 0) & (abs(first - second) <= 12);
        }
    }
    for (int byte = 0; byte < 3; byte++) top = close[byte] > close[top] ? byte : top;
    if (2 * close[top] <= varied) return varied < SAMPLES ? WIDE : NOISE; /* It may have constant runs. */
    return 5 * close[top ^ 2] > 3 * close[top] ? (top + 1) % 2 : WIDE | (top + 1) % 4;
}

static size_t pack_with(const Packer *packer, const uint8_t *block, size_t size, uint8_t *packed) {
    int kind = size < STRETCH_BYTES ? NOISE : guess_kind(block, size);
    if (kind == NOISE) return 0;
    *packed = kind;
    uint8_t *to = mempcpy(packed + 1, block, kind & LEAD_MASK), last[STRETCH_BYTES];
    for (size_t at = kind & LEAD_MASK; at < size; at += STRETCH_BYTES) {
        const uint8_t *stretch = block + at;
        for (size_t line = 0; line < STRETCH_BYTES; line += 64) __builtin_prefetch((void *)((uintptr_t)stretch + AHEAD_BYTES + line));
        if (size - at < STRETCH_BYTES) stretch = memcpy(memset(last, 0, sizeof last), stretch, size - at);
        if ((to = packer->pack(stretch, kind & WIDE, to)) >= packed + size) return 0;
    }
    return to - packed;
}

static bool unpack_with(const Packer *packer, const uint8_t *packed, size_t packed_size, uint8_t *block, size_t size) {
    if (!packed_size || *packed > (WIDE | LEAD_MASK)) return false;
    size_t at = *packed & LEAD_MASK;
    if (at >= packed_size || at > size) return false;
    memcpy(block, packed + 1, at);
    const uint8_t *from = packed + 1 + at, *end = packed + packed_size;
    for (uint8_t last[STRETCH_BYTES]; at < size; at += STRETCH_BYTES) {
        bool whole = size - at >= STRETCH_BYTES;
        if (!(from = packer->unpack(from, end, *packed & WIDE, whole ? block + at : last))) return false;
        if (!whole) memcpy(block + at, last, size - at);
    }
    return from == end;
}

size_t pack_block(const uint8_t *block, size_t size, uint8_t *packed) { return pack_with(packers[fastest_variant()], block, size, packed); }

bool unpack_block(const uint8_t *packed, size_t packed_size, uint8_t *block, size_t size) {
    return unpack_with(packers[fastest_variant()], packed, packed_size, block, size);
}

PyObject *pack_bytes(PyObject *module, PyObject *args) {
    Variant variant;
    const uint8_t *block;
    Py_ssize_t size;
    uint8_t packed[PACKING_ROOM];
    if (!PyArg_ParseTuple(args, "O&y#", variant_converter, &variant, &block, &size)) return NULL;
    if (size > BLOCK_BYTES) return PyErr_Format(PyExc_ValueError, "a block has at most %d bytes", BLOCK_BYTES);
    size = pack_with(packers[variant], block, size, packed);
    return Py_BuildValue("y#", size ? packed : NULL, size);
}

PyObject *unpack_bytes(PyObject *module, PyObject *args) {
    Variant variant;
    const uint8_t *packed;
    Py_ssize_t packed_size, size;
    if (!PyArg_ParseTuple(args, "O&y#n", variant_converter, &variant, &packed, &packed_size, &size)) return NULL;
    if ((size_t)size > BLOCK_BYTES) return PyErr_Format(PyExc_ValueError, "a block has at most %d bytes", BLOCK_BYTES);
    PyObject *block = PyBytes_FromStringAndSize(NULL, size);
    if (block && !unpack_with(packers[variant], packed, packed_size, (uint8_t *)PyBytes_AS_STRING(block), size)) Py_SETREF(block, Py_NewRef(Py_None));
    return block;
}
