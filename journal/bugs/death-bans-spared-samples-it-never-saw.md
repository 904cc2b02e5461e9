# A death banned spared samples that its batch had left out

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the fixes to the sampler, by a model, as a lead. It was reproduced on the sampler alone.

**How it showed.** The last worker was lent batches while it was alone, so they left [the spared samples](spared-batch-stays-out-for-good.md) out. Another joined, and the first was killed. Two
sound samples of four were then out for the rest of the run.

**Cause.** A worker's absence ends the trial before its death is known, so the ban looked at every sample in the batch's range.

**Fix.** The state keeps where the latest trial began, and only a batch from there on can ban. If a new trial begins before a death is recorded, nothing is
banned, which may cost one more worker and never the last. A silent death still speaks against all that its worker held.

**Cost.** One more field in the sampler's state, which older states get as they are read.

**Test.** `tests/worker/test_blame.py::test_a_death_bans_no_spared_sample_that_its_batch_left_out`
