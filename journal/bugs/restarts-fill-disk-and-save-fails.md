# Restarts filled the disk, and every later save failed

Subject: Operators. Rank 1. Fixed.

**Found by.** An earlier independent test, by a model.

**How it showed.** A job that restored and founded after each preemption left one file for each run. On a disk with the
room that the manual asks for, the tenth save and all after it failed.

**Cause.** Only earlier files of one run could make way.

**Fix.** After them go the files of former runs that `FILE` has passed. A file that is newer than `FILE` is spared,
since it is the only one of a run that has yet to catch up, and so is the last that several vouched for.

**Cost.** On a full disk, the last file of a former run can now be deleted. The log names it.

**Test.**
`tests/checkpoint/test_writers.py::test_restarts_do_not_fill_the_disk`,
`tests/checkpoint/test_writers.py::test_a_run_that_has_yet_to_catch_up_keeps_its_only_file`,
`tests/checkpoint/test_writers.py::test_the_last_file_that_several_vouched_for_is_not_given_up`
