# After a pause, two workers with a too low rate threw out the three sound ones

Subject: Training. Rank 1. Fixed.

**Found by** an independent test of the fixes to training, by a model. It came with afcd018.

**How it showed.** Two of five workers had a tenth of the rate. Two sound ones were paused for 4 s, and then all three, and every sound replacement, got a `ConfigError`.

**Cause.** The run's rate was the median of those who spoke in one step. Low workers stayed and voted, and high ones were refused, so it could only fall.

**Fix.** Rates are [no longer compared](../wrong-rates.md).

**Cost.** [A wrong rate](one-wrong-rate-ruins-streaming.md) counts in full, as at 028297a.

**Test.** `tests/torch/test_rates.py::test_a_sound_worker_trains_on_where_most_have_a_far_too_low_rate`.
