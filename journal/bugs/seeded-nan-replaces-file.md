# One member's NaN in seeded state replaced a good file

Subject: Operators. Rank 1. Fixed.

**Found by.** An independent test of checkpoints and recovery, by a model.

**How it showed.** Whenever that member described the step, its statistics became `FILE`'s, with status 0.

**Cause.** Seeded state was not examined.

**Fix.** It is, in a tree's form and in the PyTorch adapter's. Another donor is not asked, since the next pull chooses
again.

**Cost.** Such a pull goes beside `FILE`, with status 4.

**Test.**
`tests/checkpoint/test_writers.py::test_seeded_state_that_has_gone_bad_does_not_take_the_name`,
`tests/checkpoint/test_retention.py::test_the_pytorch_adapters_seeded_state_is_scanned`
