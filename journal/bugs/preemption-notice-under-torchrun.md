# Ranks saw a notice at different steps, and hung

Subject: Operators. Rank 1. Fixed.

**Found by.** An earlier independent test, by a model.

**How it showed.** `torchrun` passed SIGTERM to two ranks. One had yet to look at its flag and called `save`, and the
other was already in a forward pass that needed the first.

**Cause.** Each rank read its own flag, at its own moment.

**Fix.** The signal is held back until the end of the ranks' next call to the worker, where all run the program's
handler. A new recipe with a collective would have left every existing program broken. See [notices.md](../notices.md).

**Cost.** The handler runs up to one step later, and at most 10 s. If a step is longer than that, the old race is back
for a notice that comes within the ranks' lag of the 10 s before a check.

**Test.**
`tests/torch/test_notice.py::test_ranks_take_a_notice_at_the_same_step`,
`tests/torch/test_notice.py::test_ranks_that_do_not_come_back_to_the_worker_get_the_notice_all_the_same`
