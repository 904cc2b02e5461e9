# With an unknown optimizer that shares a statistic, each joiner pulls up to three times

Subject: Training. Rank 4. Open.

**Found by.** A model that read what the journal admits.

**How it shows.** Each join takes longer, until the program passes `probe=False`. The state is right.

**Cause.** A joiner [finds by trying](../no-optimizer-trials.md#parts-for-an-unknown-optimizer) that the optimizer cannot be stepped in parts, and the group does not remember that.

**Tried.** Nothing.

**Test.** `tests/known/test_adapter.py::test_a_second_joiner_knows_that_the_optimizer_is_not_separable`
