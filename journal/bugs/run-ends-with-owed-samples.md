# A lone survivor's run ends without the batches on which others died by chance

Subject: Training. Rank 2. Open.

**Found by** a model's audit of the tests. Three that were named "cost no sample" pass with 4 or 12 samples owed.

**How it shows.** Two of three workers are preempted while they hold the same sound batch. The survivor's sampler is then `done` with that batch in `owed`. It is trained on only after a join or a restore.

**Cause.** The survivor holds the last copy, and is spared a batch that may have ended the others.

**Tried.** [The design entry](../owed-batches.md) has the numbers. Letting it try everything ends the last worker where the sample is fatal, and waiting for company may never end.
Trying the owed batches at the very end, behind a rescue file, has not been tried.

**Test.** `tests/known/test_owed_samples.py`
