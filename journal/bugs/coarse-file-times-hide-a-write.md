# Where file times count whole seconds, a save could overlook its own files

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test, by a model, with file times rounded. It came with e5a45b6.

**How it showed.** A first save that began again within the same second returned, and left its folder unfinished. One that followed a failed save as quickly left a file out of its manifest, so a kill in the next save resumed from a mix of two steps.

**Cause.** A file counts as written if its inode, size or time has changed, and none of them had.

**Fix.** Before it writes, a save waits until a file that it touches gets a time that no file in the folder has.

**Cost.** One tick of that clock, and only if a file there was written in the present one.

**Test.** `tests/torch/integrations/test_writers.py::test_a_first_save_that_begins_again_within_one_tick_of_file_times_finishes` and `test_a_save_within_one_tick_of_a_failed_one_has_all_of_its_files_kept`
