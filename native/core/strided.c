/* Copies between a buffer with any strides, such as a transposed matrix, and its bytes in C order. */
#include "core.h"

/* The cache lines of so many columns fit one set of the cache, as they must if the stride is a power of two. */
enum { STRIP_COLUMNS = 8, AHEAD_COLUMNS = 2 * STRIP_COLUMNS };

typedef struct { size_t count; ptrdiff_t stride; } Axis;
/* The axes go from the innermost outward, and there are at least two. An item is a run of contiguous bytes. */
typedef struct { size_t item_bytes; int rank; Axis axes[PyBUF_MAX_NDIM + 2]; } Layout;
/* Rows and columns of items. On the flat side they lie end to end. */
typedef struct { uint8_t *strided, *flat; Axis columns, rows; } Tile;

static Layout layout_of(const Py_buffer *view) {
    Layout layout = {view->itemsize};
    for (int at = view->ndim; at--;) {
        Axis axis = {view->shape[at], view->strides[at]}, *inner = layout.rank ? &layout.axes[layout.rank - 1] : NULL;
        if (axis.count == 1) continue;
        if (!inner && axis.stride == (ptrdiff_t)layout.item_bytes) layout.item_bytes *= axis.count;
        else if (inner && axis.stride == inner->stride * (ptrdiff_t)inner->count) inner->count *= axis.count;
        else layout.axes[layout.rank++] = axis;
    }
    while (layout.rank < 2) layout.axes[layout.rank++] = (Axis){1, 0};
    return layout;
}

static inline __attribute__((always_inline)) void copy_items(Tile tile, size_t item_bytes, bool gathers) {
    for (size_t first = 0; first < tile.columns.count; first += STRIP_COLUMNS) {
        ptrdiff_t width = LESSER(tile.columns.count - first, (size_t)STRIP_COLUMNS), stride = tile.columns.stride;
        uint8_t *strip = tile.strided + (ptrdiff_t)first * stride;
        for (ptrdiff_t column = 0; column < width; column++) __builtin_prefetch((void *)((uintptr_t)strip + (AHEAD_COLUMNS + column) * stride));
        for (size_t row = 0; row < tile.rows.count; row++) {
            uint8_t *flat = tile.flat + (row * tile.columns.count + first) * item_bytes;
            for (ptrdiff_t column = 0; column < width; column++, flat += item_bytes) {
                uint8_t *item = strip + (ptrdiff_t)row * tile.rows.stride + column * stride;
                memcpy(gathers ? flat : item, gathers ? item : flat, item_bytes);
            }
        }
    }
}

/* With a constant size and direction, each item is one load and one store. */
static void copy_tile(Tile tile, size_t item_bytes, bool gathers) {
#define COPY(bytes) (gathers ? copy_items(tile, bytes, true) : copy_items(tile, bytes, false))
    switch (item_bytes) {
    case 1: return COPY(1);
    case 2: return COPY(2);
    case 4: return COPY(4);
    case 8: return COPY(8);
    default: return COPY(item_bytes);
    }
}

void strided_copy(const Py_buffer *view, size_t start, size_t size, uint8_t *flat, bool gathers) {
    Layout layout = layout_of(view);
    const Axis columns = layout.axes[0], rows = layout.axes[1];
    for (size_t done; size; start += done, flat += done, size -= done) {
        size_t item = start / layout.item_bytes, skipped = start % layout.item_bytes, items = size / layout.item_bytes;
        size_t column = item % columns.count, row = item / columns.count % rows.count;
        Tile tile = {(uint8_t *)view->buf + skipped, flat, {1, columns.stride}, {1, rows.stride}};
        for (int at = 0; at < layout.rank; item /= layout.axes[at++].count)
            tile.strided += (ptrdiff_t)(item % layout.axes[at].count) * layout.axes[at].stride;
        /* It takes a part of one item, a part of one row, or whole rows. */
        size_t item_bytes = LESSER(layout.item_bytes - skipped, size);
        if (item_bytes == layout.item_bytes) tile.columns.count = LESSER(columns.count - column, items);
        if (item_bytes == layout.item_bytes && tile.columns.count == columns.count) tile.rows.count = LESSER(rows.count - row, items / columns.count);
        copy_tile(tile, item_bytes, gathers);
        done = tile.rows.count * tile.columns.count * item_bytes;
    }
}
