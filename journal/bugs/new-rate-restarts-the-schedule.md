# A new rate restarted a schedule that counts its own steps

Subject: Training. Rank 2. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** `REXScheduler` was saved at step 90 of 100, and began again at step 0 with half the peak.

**Cause.** The replay trusted `last_epoch`, which that scheduler never moves.

**Fix.** One trial step shows in which entries a scheduler counts, and the count is read from those. If that is in doubt, it is the program's step. See [the design](../new-schedules.md).

**Cost.** None.

**Test.** `tests/torch/test_new_schedules.py::test_a_new_rate_or_length_applies_as_if_from_the_start`
