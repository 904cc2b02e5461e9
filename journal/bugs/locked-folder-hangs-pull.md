# A lock on the checkpoint's folder hung every writer

Subject: Operators. Rank 1. Fixed.

**Found by.** An independent test of checkpoints and recovery, by a model.

**How it showed.** `flock FOLDER swarmfill pull FOLDER/FILE` waited for its own parent for ever, and a backup's shared
lock held up `worker.save`.

**Cause.** Writers took turns by a blocking lock on the folder itself.

**Fix.** They lock a hidden file, for 10 s at most. `FILE.lock` lost, since it is the very name that a cron job would
choose. One that gets no turn saves beside `FILE` and touches nothing else.

**Cost.** Beside a writer that takes over 10 s to replace `FILE`, the new step goes beside it.

**Test.**
`tests/checkpoint/test_writers.py::test_a_lock_on_the_folder_holds_nobody_up`,
`tests/checkpoint/test_writers.py::test_a_writer_that_hangs_in_its_turn_costs_only_time`
