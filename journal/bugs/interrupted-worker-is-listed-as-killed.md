# A worker that left by `interrupt` was listed as killed

Subject: Operators. Rank 4. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** `status` said that it had crashed. The same test saw that a save during a stall did not reach
`checkpoint_timestamp_seconds`, and that a founder reported a join of 0 s.

**Cause.** `interrupt` hung up before the worker had said how it ends. The time of a save travelled only with the next
step's figures.

**Fix.** `interrupt` says so first, a save is reported at once, and a founder reports no join.

**Test.** `tests/worker/test_figures.py`
