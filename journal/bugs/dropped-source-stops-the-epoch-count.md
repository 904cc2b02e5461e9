# A dropped source stops the count of epochs

Subject: Training. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A source with unreadable samples was dropped at a restore. `sampler.epoch` then stayed at 0 through eight epochs of the other source, so a program that stops by it never did.

**Cause.** An unreadable batch has its last try when the failing source ends its epoch, which a dropped source never does. The batch also held samples of the other source.

**Fix.** A source that was dropped, is used up or has no weight to come counts as having ended its epoch.

**Test.** `tests/data/test_trials.py::test_a_last_try_does_not_wait_for_a_source_that_will_never_end_its_epoch`
