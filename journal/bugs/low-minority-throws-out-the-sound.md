# After a pause, two workers with a too low rate threw out the three sound ones

Subject: Training. Rank 1. Fixed.

**Found by** an independent test of the fixes to training, by a model. It came with afcd018.

**How it showed.** Two of five workers had a tenth of the rate. Two sound ones were paused for 4 s, and then all three, and every sound replacement, got a `ConfigError`.

**Cause.** The run's rate was the median of those who spoke in one step. Low workers stayed and voted, and high ones were refused, so it could only fall.

**Fix.** [Offers are compared](../wrong-rates.md), and nobody is refused. A worker that pauses or is held keeps its say.

**Test.** `tests/outer/test_screening.py::test_a_minority_with_too_low_a_rate_holds_nobody_back_after_a_pause`.
