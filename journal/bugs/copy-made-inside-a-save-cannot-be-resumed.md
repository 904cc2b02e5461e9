# A copy of a checkpoint that a lower class makes during the save cannot be resumed

Subject: Connectors. Rank 3. Fixed.

**Found by.** An independent test of the fixes, by a model. 028297a has it too.

**How it showed.** In `class Worker(Trainer, Own)`, `Own._save_checkpoint` copies the folder after its parent has written it. A resume from the copy raises `ConfigError`.

**Cause.** Swarmfill adds its files only when that method has returned.

**Tried.** No fix was built, for lack of time. A subclass of Swarmfill's `Trainer` sees the finished folder, and can copy that.

**Fix.** Swarmfill now adds its files as soon as `save_model` has made the folder.

**Test.** `tests/torch/integrations/test_folders.py::test_a_copy_that_a_lower_class_makes_of_its_checkpoint_can_be_resumed`
