# A save beside a stuck writer was never restored

Subject: Operators. Rank 1. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** One worker froze in its turn. Another saved step 215 and exited with 0, and the restart restored step
5.

**Cause.** A writer that got no turn within 10 s put its file beside the checkpoint for good. The turn spanned whole
reads of both files, so with a large state no freeze was needed.

**Fix.** Such a writer now goes ahead. Only the renaming has to be exclusive, and has a short turn of its own. A writer
that cannot get even that one [makes the other's rename fail](woken-writer-takes-the-name.md), in case it wakes.

**Test.** `tests/checkpoint/test_clean_up.py::test_a_save_beside_a_stuck_writer_takes_the_name`
