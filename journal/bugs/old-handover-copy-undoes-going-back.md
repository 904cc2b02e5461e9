# An old handover's copy was restored in place of an earlier or missing checkpoint

Subject: Operators. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** The first version of the unattended restore of a copy took it however old it was.

**Cause.** Nothing recorded that the next run had saved.

**Fix.** A save or a pull leaves a mark beside the copy, and the job then waits for the checkpoint.

**Test.** `tests/start/test_choosing.py::test_a_handovers_copy_is_not_restored_once_a_checkpoint_has_followed_it`
