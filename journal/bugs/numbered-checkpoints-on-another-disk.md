# Accelerate's numbered checkpoints could not be saved on another disk

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model. 028297a did not have it.

**How it showed.** `project_dir/checkpoints` was a link to another disk. The first `save_state()` raised `EXDEV`. With a hook the saves worked, but `total_limit` deleted nothing.

**Cause.** The draft was beside `checkpoints`, and both saving and deleting rename between the two.

**Fix.** The draft is inside `checkpoints` if that is a link or a mount, or if its parent cannot be written. Only a link was tried.

**Cost.** A kill then leaves a draft there, which plain Accelerate would take for the newest checkpoint. Swarmfill's `load_state` passes over it.

**Test.** `tests/torch/integrations/test_folders.py::test_numbered_checkpoints_may_be_on_another_disk`
