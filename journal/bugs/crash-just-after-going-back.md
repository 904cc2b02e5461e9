# Without a `handover_folder`, a crash just after going back brought the later checkpoint back

Subject: Operators. Rank 2. Fixed.

**Found by** the seeded test of random sequences, by a model.

**How it showed.** The operator restored an earlier file by hand, and left a later checkpoint on another machine. Every worker was killed before the new run's first save. The closed job then restored the later checkpoint.

**Cause.** What the run gave up was stored in its checkpoints and in each worker's `handover_folder`. With neither, nothing on any disk differed from before the restore.

**Fix.** A worker with no such folder keeps the file `entered` beside its certificate, in a folder that is named after its port. One with no neighbors or no fixed port is in no closed job and keeps none, so that a side job with the same certificate gives nothing up. A later file of the very run that was left also won in silence, with or without a folder, and now makes the job ask. The founder writes it before `found` returns. One worker's record is enough. A mark beside the checkpoint was rejected: `found` does not know which place a later `should_restore` will read, and buckets would need a second form.

If no worker has a `handover_folder` or can write beside its certificate, the product has been given no place to write to, and each worker logs that.

**Cost.** One small synced file when a run is founded from a state that a person chose.

**Test.** `tests/start/test_restart.py::test_going_back_outlasts_a_crash_before_the_first_save_with_no_handover_folder`, and `tests/start/test_choosing.py::test_a_later_file_of_the_run_that_was_left_does_not_win_after_a_crash`
