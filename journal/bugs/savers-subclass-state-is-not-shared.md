# A joiner lacked the state of a subclass of `ModelCheckpoint`

Subject: Connectors. Rank 2. Fixed.

**Found by.** A model that looked for further states which are not shared.

**How it showed.** A count in the subclass's `state_dict` stayed each worker's own, and reached its checkpoints.

**Cause.** Every `Checkpoint` callback was left out, since Lightning's own entries are about the worker's files.

**Fix.** The subclass's entries are shared. Those that name a path in its `dirpath` stay its own, or it would go on to delete another worker's files.

**Cost.** Such a program now has a shared state, so its group waits for a hung trainer.

**Test.** `tests/torch/integrations/test_shared_states.py::test_a_subclass_of_model_checkpoint_shares_all_but_the_paths_of_its_files`
