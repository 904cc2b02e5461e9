/* Weighted sums of rows, which are quantized again. It is a part of sync_rows.h.

   The codes and the scale are each rounded up or down so that their mean is right. The nearest level
   is the one that a large term is on already, so rounding to that would erase every small term. See
   journal/bugs/sum-rounds-the-lighter-worker-away.md. */

typedef struct {
    Floats values[ROW_VALUES / LANES];
    Word scale; /* Before it is rounded. */
    uint64_t draw;
} ExactRow;

INLINE void sum_row(ExactRow *exact, Addition addition, size_t start, const int top) {
    Floats total[ROW_VALUES / LANES] = {0}, digits[ROW_VALUES / LANES];
    bool may_keep = true; /* A zero of the total is no accident only if every term can have one. */
    for (const Addend *each = addition.addends; each < addition.addends + addition.count; each++) {
        const uint8_t *row = each->rows + start;
        const float scale = each->weight * scale_of(row);
        may_keep &= row[1] >> 7 || !scale_of(row);
        __builtin_prefetch((const void *)((uintptr_t)row + 8 * LINE_BYTES));
        EACH_VECTOR(at) total[at / LANES] += scale * levels_of(row, at, top);
    }
    Ints sizes = {0};
    EACH_VECTOR(at) {
        exact->values[at / LANES] = total[at / LANES];
        sizes = greater(sizes, (Ints)total[at / LANES] & MAGNITUDE);
        digits[at / LANES] = (Floats)((Words)total[at / LANES] & ~INFINITE);
    }
    exact->scale = scale_for(total, (Word){greatest(sizes)}, may_keep, top);
    /* The values' digits make each row and each sum of sums draw anew, wherever the row lies. */
    exact->draw = mixed(addition.seed + hash_row(digits));
}

/* A lone term keeps its codes and erases nothing, so a lone worker's run can be repeated exactly. */
INLINE void round_row(uint8_t *row, const ExactRow *exact, bool is_lone, const int form) {
    const int top = top_of_row(form, exact->scale.bits), bits = bits_for(form), bytes = ROW_VALUES * bits / 8;
    const uint32_t scale = is_lone ? ROUNDED(exact->scale.bits) : exact->scale.bits + (exact->draw >> 48);
    Words packed[ROW_VALUES / LANES] = {0}, places;
    for (int lane = 0; lane < LANES; lane++) places[lane] = lane;
    EACH_VECTOR(at) {
        Ints dither = (Ints)((uint32_t)exact->draw + (places + at) * PLACE_STRIDE) & 0xffff;
        Floats share = (__builtin_convertvector(dither, Floats) + 0.5f) / 0x10000;
        Floats level = exact->values[at / LANES] / exact->scale.value + top / 2.0f + share;
        Ints known = (Ints)level & (level == level); /* A row of zeros gives NaNs. */
        Ints clamped = lesser(greater(known, (Ints){0}), (Ints)((Floats){0} + (float)top));
        packed[at % bytes / LANES] |= (Words)__builtin_convertvector((Floats)clamped, Ints) << at / bytes * bits;
    }
    row[0] = scale >> 16, row[1] = scale >> 24;
    EACH_VECTOR(at) if (at < bytes) store_bytes(row + SCALE_BYTES + at, packed[at / LANES]);
}

/* As in an offer, a row's codes are worked out some rows after its scale. */
INLINE void add_up_rows(Addition addition, size_t rows, const int top) {
    enum { LAG = 4 };
    ExactRow exact[LAG];
    for (size_t row = 0; row < rows + LAG; row++) {
        if (row >= LAG) round_row(addition.total + (row - LAG) * row_bytes(top), &exact[row % LAG], addition.count == 1, top);
        if (row < rows) sum_row(&exact[row % LAG], addition, row * row_bytes(top), top);
    }
}

static TARGET void add_up(Addition addition, size_t rows) { FOR_TOP(addition.top, add_up_rows, addition, rows); }
