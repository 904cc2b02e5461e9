# A bucket with no bulk delete was never pruned

Subject: Operators. Rank 4. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** Six of six checkpoints stayed with `--keep 1`.

**Cause.** obstore sends even a single delete as a bulk request.

**Fix.** It is told to send plain ones.

**Test.** `tests/checkpoint/test_pruning.py::test_a_provider_with_no_bulk_delete_is_pruned`
