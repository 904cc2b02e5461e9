# A `save` that failed closed a worker of several ranks

Subject: Operators. Rank 1. Fixed.

**Found by.** An earlier independent test, by a model.

**How it showed.** A full disk ended the worker, so the program's second `save`, to another disk, raised `WorkerClosed`.
A worker of one process went on.

**Cause.** Ranks closed on every `SwarmfillError`, whatever the call.

**Fix.** An error of `save` other than `WorkerClosed` closes nothing, as in one process.

**Cost.** None.

**Test.**
`tests/torch/test_notice.py::test_a_save_that_fails_leaves_the_ranks_in_the_group`
