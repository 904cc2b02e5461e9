# One trained row for padding let the other tables' rows move

Subject: Training. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A head was tied to the word table. The position table's row for padding then left zero, by 0.13 in 40 steps under `Quantized(4)`, and by 0.013 under streaming.

**Cause.** One flag said whether a worker had left [all such rows](zero-gradient-rows-move.md) alone.

**Fix.** There is a bit for each row. Beyond 32 rows in one part or gradient, they share the bits.

**Test.** `tests/torch/schemes/test_outer.py::test_one_tables_trained_row_for_padding_does_not_move_anothers`
