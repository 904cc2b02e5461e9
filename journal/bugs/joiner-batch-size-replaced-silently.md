# A joiner's batch size was replaced with no word

Subject: Training. Rank 2. Fixed.

**Found by.** An independent test of the `Sampler`, by a model.

**How it showed.** A worker that asked for batches of 2 got the run's 32.

**Cause.** A join takes on the run's settings, as the manual says, and only a restore logged that.

**Fix.** Each replaced setting is logged once. Refusing the join lost, since the manual promises that it works. Honoring
the joiner's size would be a new feature: batches are dealt the same on every worker.

**Cost.** None.

**Test.** `tests/data/test_quarantine.py::test_a_joiner_is_told_once_of_each_setting_that_the_runs_replaces`
