# A short cooldown was lost at a resume with more steps

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model. It came with bd8b1467.

**How it showed.** A schedule with a cooldown of 3% ended at its peak rate after a resume with half the batch size.

**Cause.** [The saved points of its curve](../new-schedules.md#another-size) all lay in its flat part, so the longer schedule was taken for the saved one.

**Fix.** The first steps, the last, the end and a point beyond it are saved too.

**Cost.** None.

**Test.** `tests/torch/test_new_schedules.py::test_a_short_cooldown_is_kept_by_a_resume_with_more_steps`
