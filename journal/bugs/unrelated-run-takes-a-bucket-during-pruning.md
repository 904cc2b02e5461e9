# An unrelated run took a bucket's folder while its checkpoint was being replaced

Subject: Operators. Rank 2. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** During one slow listing of a stray pull, the real run saved. The folder then had no current
checkpoint, and the stray run's next pull took it.

**Cause.** The checkpoint that the stray writer compared with had just been deleted, and so passed for damaged.

**Fix.** A writer that finds the current checkpoint incomplete lists the folder again, until it finds a whole one or the
same one twice.

**Test.** `tests/checkpoint/test_pruning.py::test_a_checkpoint_that_was_just_replaced_lets_no_unrelated_run_in`
