# A hook that unlinked its folder's files hid the whole copy

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model. 028297a lost that checkpoint too, and it came back with b448a87.

**How it showed.** The hook deleted each plain file of its folder, and the worker was killed. The copy was whole, but the resume read the folder and raised `FileNotFoundError`, in 2 of 2 runs.

**Cause.** A copy counted only beside a mark, and the hook had deleted the mark and the stamp.

**Fix.** A stamped copy also counts in a folder that has neither.

**Cost.** One more listing of each folder that is read.

**Test.** `tests/torch/integrations/test_writers.py::test_a_hook_that_unlinks_its_folders_files_leaves_the_checkpoint_before`
