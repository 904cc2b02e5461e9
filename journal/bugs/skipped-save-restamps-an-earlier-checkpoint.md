# A save that a subclass skipped put this run's state in an earlier run's checkpoint

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model. 028297a had it too.

**How it showed.** `checkpoint-4` of an earlier run got the new run's state and stamp, beside its own weights.

**Cause.** A folder that exists was taken to have been written by this save.

**Fix.** If the save has changed no file there, nothing is added or stamped.

**Cost.** None.

**Test.** `tests/torch/integrations/test_writers.py::test_a_save_that_a_subclass_skips_leaves_an_earlier_runs_checkpoint_alone`
