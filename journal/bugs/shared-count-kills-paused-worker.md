# A paused Accelerate worker was refused for the count that it had just been given

Subject: Connectors. Rank 3. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** A loop gave `scheduler.step` a registered count that had left out a skipped batch. After a pause it raised `ConfigError`.

**Cause.** The loaded count was neither the group's step, nor one more than the last.

**Fix.** An argument may jump after steps that the loop has missed, and after a load.

**Cost.** None.

**Test.** `tests/torch/integrations/test_accelerate_alone.py::test_a_schedulers_count_may_jump_where_the_worker_has_missed_steps`
