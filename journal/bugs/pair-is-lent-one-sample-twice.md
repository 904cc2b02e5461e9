# A fatal sample can end both of a pair before either has a rescue file

Subject: Training. Rank 1. Open.

**Found by.** A reading of the project's own record, by a model.

**How it showed.** Near an epoch's end, the two workers' leases hold one sample, for two epochs. If it kills them silently and within a moment of each other, the run goes back to its last checkpoint. It takes a run of two with no holder, and a data set of few leases. It is what is left of [the batch that the last worker kept](last-worker-keeps-a-lent-fatal-sample.md).

**Cause.** Another epoch's batch is screened only against samples that are already suspect.

**Tried.** Nothing yet. While two workers are left, the pool could screen each new batch against the other's lease of another epoch. Only a holder covers the case that the others die while a worker is on the fatal batch.

**Test.** `tests/known/test_last_saves.py::test_a_pair_is_never_lent_one_sample_at_once`, an expected failure.
