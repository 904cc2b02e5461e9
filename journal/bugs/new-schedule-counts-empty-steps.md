# A new schedule was played through the steps in which nobody had a batch

Subject: Training. Rank 2. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** At the program's step 100 the rate was 0.56 of its peak, where 0.75 was due.

**Cause.** The restore played a scheduler of another kind to the group's step.

**Fix.** It subtracts the empty steps that the checkpoint has counted.

**Cost.** None.

**Test.** `tests/torch/test_new_schedules.py::test_a_new_schedule_leaves_out_the_steps_in_which_nobody_had_a_batch`
