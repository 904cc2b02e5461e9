# Infinity in a tensor that the old file lacked replaced it

Subject: Operators. Rank 1. Fixed.

**Found by.** An independent test of checkpoints and recovery, by a model.

**How it showed.** AdamW's second moment overflowed after a save at step 0, and the next pull exited 0.

**Cause.** A missing tensor counted as infinite, so that a new mask could pass.

**Fix.** Tensors are compared twice, the second time with minus infinity counted as finite. So a mask may be new, and an
overflow is noticed even inside one. Refusing every new infinity lost: one new mask, or a new `best = inf`, would keep a
healthy run from the name for good.

**Cost.** A tensor that holds infinity is scanned twice.

**Test.**
`tests/checkpoint/test_retention.py::test_an_overflow_is_no_mask`
