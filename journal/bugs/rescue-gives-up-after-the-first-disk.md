# A rescue file was given up when the first disk refused it

Subject: Operators. Rank 3. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** `TMPDIR` was over a quota, and the other folders had room.

**Cause.** The disk was chosen by its free space, before the write.

**Fix.** A write that fails goes on to the next disk.

**Test.** `tests/worker/test_last_copies.py::test_a_disk_that_refuses_the_file_passes_it_to_the_next`
