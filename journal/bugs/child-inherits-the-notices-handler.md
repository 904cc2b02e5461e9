# A pool of processes hung a worker, since its children inherited the handler of SIGTERM

Subject: Connectors. Rank 3. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** `with multiprocessing.Pool()` in `compute_metrics` never returned.

**Cause.** A pool ends its processes with SIGTERM. They had inherited the handler that only notes a notice of preemption.

**Fix.** A process that is forked while a worker is open gets the default action. The signal is blocked across the fork, since Python drops one that reaches a child before its first line.

**Cost.** A child that wants a handler must set its own.

**Test.** `tests/torch/test_notice.py::test_a_child_does_not_inherit_the_handler_that_is_to_save_the_worker`
