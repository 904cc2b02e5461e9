# One worker's too low rate was forced on a sound replacement

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the fixes to training, by a model.

**How it showed.** In a pair, one worker had a rate 100 times too low. The sound one was replaced, and the group then moved 0.009 in 100 steps, against 0.41.

**Cause.** A lone survivor's rate became the group's, and every higher one was lowered to it.

**Fix.** Rates are [no longer compared](../wrong-rates.md). The first fix refused the higher worker, and [threw sound ones out](low-minority-throws-out-the-sound.md).

**Cost.** A pair cannot tell which rate is meant. The higher worker's offers are held back and it is named in the log, but its rate is not changed.

**Test.** `tests/outer/test_screening.py::test_in_a_pair_the_higher_rate_is_named_and_counts_again_once_it_has_a_majority`.
