# A wild worker ruined the model as soon as it was left alone

Subject: Training. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** In a pair, one worker had 1,000 times the other's rate, and was held back. The other left. Within 16 steps the group's weights had moved by 8 to 16, against under 0.05.
A recovery also begins with one worker alone.

**Cause.** The median was then the wild worker's own offer, so it was in line.

**Fix.** [The last round's sizes stand in](../wrong-rates.md#what-an-independent-test-changed) for those that have left. If only held workers train, the run counts as stalled. A lone held worker that was never trusted does not vouch for its own batches.

**Test.** `tests/torch/schemes/test_rates.py::test_a_held_worker_stays_held_when_it_is_left_alone`.
