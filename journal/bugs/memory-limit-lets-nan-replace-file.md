# Under a limit on address space, a state with NaN replaced a good file

Subject: Operators. Rank 1. Fixed.

**Found by.** An independent test of checkpoints and recovery, by a model.

**How it showed.** `FILE` could not be mapped, was set aside as foreign, and the new step took its name unchecked.

**Cause.** Every `OSError` meant that there was no checkpoint.

**Fix.** Old files are read in slices and not mapped. Only a missing, forbidden or malformed file is foreign. On any
other error the new step goes beside it, with status 1.

**Cost.** The checksum reads through one more copy.

**Test.**
`tests/checkpoint/test_writers.py::test_a_file_that_cannot_be_read_just_now_keeps_its_name`
