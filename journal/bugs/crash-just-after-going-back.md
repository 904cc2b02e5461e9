# Without a `handover_folder`, a crash just after going back can bring the later checkpoint back

Subject: Operators. Rank 2. Open.

**Found by** the seeded test of random sequences, by a model.

**How it showed.** The operator restores an earlier file by hand, and leaves a later checkpoint on another machine. Every worker is killed before the new run's first save. The closed job then restores the later checkpoint.

**Cause.** What the run gave up is stored in its checkpoints and in each worker's `handover_folder`. With neither, nothing on any disk differs from before the restore.

**What is left to try.** A mark beside the checkpoint, which needs a second form for buckets. Both shipped recipes set the folder, and are not exposed.

**Test.** `tests/known/test_restarts.py`
