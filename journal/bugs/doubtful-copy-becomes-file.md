# One of two tied copies became `FILE`, if that name was free

Subject: Operators. Rank 1. Fixed.

**Found by.** An independent test of checkpoints and recovery, by a model.

**How it showed.** `pull` from two survivors that differed wrote one as `FILE` and exited 0. Half of the time it was the
flipped one.

**Cause.** The doubt was looked at only beside a sound old file.

**Fix.** A copy in doubt goes beside the name, whatever has it.

**Cost.** After such a pull there may be no `FILE`, until the operator renames one.

**Test.**
`tests/checkpoint/test_writers.py::test_a_copy_in_doubt_takes_no_name_that_is_free_or_a_damaged_files`
