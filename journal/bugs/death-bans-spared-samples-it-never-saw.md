# A death banned spared samples that its batch had left out

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the fixes to the sampler, by a model, as a lead. It was reproduced on the sampler alone.

**How it showed.** The last worker was lent batches while it was alone, so they left [the spared samples](spared-batch-stays-out-for-good.md) out. Another joined, and the first was killed. Two
sound samples of four were then out for the rest of the run.

**Cause.** A worker's absence ends the trial before its death is known, so the ban looked at every sample in the batch's range.

**Fix.** The trials of spared samples are gone. Such samples are [owed](../owed-batches.md) in batches of their own, so a death speaks only against samples that its worker really held.

**Test.** `tests/data/test_quarantine.py::test_the_last_worker_trains_on_all_but_the_owed_samples_and_a_restore_makes_up_for_those`
