# A rescue file with NaN deleted the only sound one

Subject: Operators. Rank 1. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** A worker was restored from its rescue file of step 50, and raised at step 54 with NaN in its weights.
The file of step 50 was then gone. The same test saw eight starts that crashed before the first checkpoint leave eight
files.

**Cause.** Both came with [the file on a crash](last-worker-raises-without-a-rescue-file.md). Its series was thinned out
by step alone, and each new run began a series of its own.

**Fix.** A series is now that of one name, working directory and command line. A new file replaces one of its own step,
or an earlier one of a related run, and only if it has gained no NaN or infinity. The first stays, and so does the
furthest of an earlier run.

**Cost.** Unrelated runs that crash at different steps each keep a file.

**Test.** `tests/worker/test_last_copies.py::test_a_ruined_state_does_not_replace_the_file_that_it_was_restored_from`,
`tests/worker/test_last_copies.py::test_a_crash_at_one_step_of_each_new_run_leaves_two_files`
