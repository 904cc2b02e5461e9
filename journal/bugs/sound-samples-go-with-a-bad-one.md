# Sound samples were given up with a bad one, or after a few unlucky deaths

Subject: Training. Rank 1. Fixed.

**Found by** an independent review of the known limits, by a model, which also reproduced the deaths.

**How it showed.** A sample that was never finite, or that killed its workers, took at least one other along, and its whole batch in a program with no short batches. Five deaths that fell on one sound batch banned it for good, among 4 and among 12 workers.

**Cause.** The verdict was on a batch, and could not be undone.

**Fix.** The same evidence now only starts [a trial](../trials.md), which a sound batch passes. Whatever cannot be tried stays in `sampler.owed`.

**What is left.** A sample that two more sound workers die on, each with no other suspect in hand, is taken to be fatal. Where no unused sample is left to fill a trial, a bad sample's last companion stays owed with it.

**Tests.** `tests/data/test_trials.py` and `tests/outer/test_bad_data.py`
