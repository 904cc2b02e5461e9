# One worker's too low rate was forced on a sound replacement

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the fixes to training, by a model.

**How it showed.** In a pair, one worker had a rate 100 times too low. The sound one was replaced, and the group then moved 0.009 in 100 steps, against 0.41.

**Cause.** A lone survivor's rate became the group's, and every higher one was lowered to it.

**Fix.** No rate is lowered any more: a worker that is far above the run's [is refused by name](../wrong-rates.md). Only two or more workers can change
the run's rate, and one that is far below it is named in the log.

**Cost.** If the founder's rate is the one that is far too low, sound joiners are refused until it is corrected. The error gives both rates.

**Test.** `tests/torch/test_rates.py::test_only_a_majority_changes_the_usual_rate`.
