# A save that a subclass skipped made an earlier run's checkpoint this run's

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model. 028297a did not have it.

**How it showed.** A subclass's `_save_checkpoint` returned early at step 4, where an earlier run had left a folder. `save_total_limit=2` then kept that and deleted this run's `checkpoint-2`.

**Cause.** Any folder of the right name was stamped, as if the subclass had written it. 5fdca1b mended that only for a class below Swarmfill's.

**Fix.** A folder whose files are as they were gets no stamp.

**Cost.** Two listings of the folder for each save.

**Test.** `tests/torch/integrations/test_folders.py::test_a_skipped_save_does_not_make_an_earlier_runs_checkpoint_this_runs`
