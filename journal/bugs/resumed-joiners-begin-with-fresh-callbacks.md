# After a resume, all but the founder began with fresh callbacks

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** Resumed at step 30, two of three workers trained with counts of 0 and 1, and a checkpoint held that.

**Cause.** [States are told](own-callbacks-state-is-each-workers.md) only from a worker's second commit on.

**Fix.** A founder that has restored a checkpoint puts its states in the group's notes. Every joiner loads them, or
the states that were told since, before its first step.

**Cost.** Up to 2 KiB more in the state.

**Test.** `tests/torch/integrations/test_hooked.py::test_all_workers_begin_with_the_state_that_the_founder_restored`
