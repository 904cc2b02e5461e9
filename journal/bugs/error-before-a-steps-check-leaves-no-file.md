# An error between a step and its check left no rescue file

Subject: Operators. Rank 2. Fixed.

**Found by** a model, in the [table of conditions and endings](../own-copy.md).

**How it showed.** The run's last worker had applied an update, and was hashing the result, when a signal's handler called `sys.exit(1)`. It left no file. The same held for any error while the state was withdrawn for a moment, as between a put-back and its publishing.

**Cause.** A file was written for a published state, and for one that `apply` had torn. No rule covered the time between them.

**Fix.** Such a state is written with every tensor marked, since nothing has checked it. `mend` accepts it with `keep_damage=True`. A state that was put back stays kept until it is published, and so is written whole.

**Test.** `tests/worker/test_last_copies.py::test_an_error_between_a_step_and_its_check_leaves_a_marked_file`
