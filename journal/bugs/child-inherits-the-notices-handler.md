# A pool of processes hung a worker, since its children inherited the handler of SIGTERM

Subject: Connectors. Rank 3. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** `with multiprocessing.Pool()` in `compute_metrics` never returned.

**Cause.** A pool ends its processes with SIGTERM. They had inherited the handler that only notes a notice of preemption.

**Fix.** A process that is forked while a worker is open gets the default action if its parent has sent the signal. To do so for any sender [lost the save](notice-kills-a-forked-pool.md). The signal is blocked across the fork, since Python drops one that reaches a child before its first line.

**Cost.** A child that wants to handle its parent's signal must set its own handler.

**Test.** `tests/torch/test_notice.py::test_a_child_ends_when_its_parent_terminates_it`
