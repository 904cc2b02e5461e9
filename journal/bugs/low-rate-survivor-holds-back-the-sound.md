# One worker's too low rate was forced on a sound replacement

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the fixes to training, by a model.

**How it showed.** In a pair, one worker had a rate 100 times too low. The sound one was replaced, and the group then moved 0.009 in 100 steps, against 0.41.

**Cause.** A lone survivor's rate became the group's, and every higher one was lowered to it.

**Fix.** Rates are [no longer compared](../wrong-rates.md). The first fix refused the higher worker, and [threw sound ones out](low-minority-throws-out-the-sound.md).

**Cost.** [A wrong rate](one-wrong-rate-ruins-streaming.md) counts in full, as at 028297a.

**Test.** `tests/torch/test_rates.py::test_a_sound_worker_trains_on_where_most_have_a_far_too_low_rate`.
