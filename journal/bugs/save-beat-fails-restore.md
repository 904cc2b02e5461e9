# `restore` took a file that had just been saved for one that was being overwritten

Subject: Operators. Rank 3. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** 2 of 10 restores of 1.2 GB raised, right after a worker's `save`.

**Cause.** A save touches its draft every second to show that it lives. It did so through its descriptor, and so also after
the rename.

**Fix.** It touches the draft by name. To end the beat before the turn lost: other writers must see it while the old file is
read.

**Cost.** None.

**Test.**
`tests/checkpoint/test_writers.py::test_a_save_does_not_touch_its_file_once_that_has_the_name`
