# A passing outage skipped sound samples in a mixture

Subject: Training. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** One shard was away for 25 s, in the first third of its source's only epoch. Beside a small source that was repeated, 4 or 5 samples were lost, and under a schedule of weights, 20.

**Cause.** The last try came at the end of the lap, which any source's epoch and any change of weights ends.

**Fix.** A batch that is put aside records where the failing sources end their epochs, and waits for that. `sampler.epoch` waits for it too.

**Test.** `tests/data/test_trials.py::test_an_unreadable_sample_has_its_last_try_when_its_own_source_ends_its_epoch`
