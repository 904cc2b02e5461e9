# A schedule that had been stepped before the run stood still

Subject: Training. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** After a warm-up of 60 steps alone, the rate stayed at half its peak for 60 steps under either DiLoCo.

**Cause.** A scheduler whose `last_epoch` was ahead of the run's step was taken to have been stepped by the loop.

**Fix.** The founder notes how far each is ahead. Joiners and restores get those numbers with the schedules' marks.

**Test.** `tests/torch/schemes/test_hidden_state.py::test_a_schedule_that_has_had_steps_goes_on_and_a_joiner_follows_it`.
