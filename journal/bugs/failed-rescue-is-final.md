# A damaged last copy got only one try at a rescue file

Subject: States. Rank 1. Fixed.

**Found by.** A review of the design, by a model.

**How it showed.** The disk was full at the first try. No later wait wrote the file once there was room, and neither did the worker's end.

**Cause.** The step was noted before the write, whatever became of that, and a stranded worker's step never moves.

**Fix.** Only a file that was written counts. A failed one is tried again each minute, and as the worker ends.

**Test.** `tests/worker/keeping/test_rules.py::test_a_damaged_copy_that_found_no_room_is_written_later`
