# An outvoted worker's repair kept every array that `apply` replaced

Subject: Views. Rank 3. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** With a state of 512 MiB and 450 MiB to spare, the worker died of `MemoryError` in its repair.

**Cause.** A load let go of its buffers only if it had a sink, and a repair has none while it applies updates to reach a step
that can be checked.

**Fix.** It lets go either way. Each later fetch opens the state anew.

**Cost.** None.

**Test.**
`tests/state/test_turnover.py::test_a_repair_keeps_nothing_that_apply_has_replaced`
