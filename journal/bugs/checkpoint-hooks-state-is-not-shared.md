# A joiner lacked a state that hooks put in the checkpoint

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** An average in `on_save_checkpoint` was 0.803 on the founder and 0.584 on the joiner.

**Cause.** Only a callback's `state_dict` counted. A module's hooks, a data module's state and the hooks of Accelerate's `save_state` were missed too.

**Fix.** Each pair of a saving and a loading hook is a state. Such hooks may be slow or write files, so they are treated like a large state, and run only when a worker needs it. Lightning's get a checkpoint in memory, and Accelerate's a temporary folder.

**Cost.** Such a program now has shared state: the group waits for a hung trainer, and a joiner must be able to dial a member.

**Test.** `tests/torch/integrations/test_shared_states.py::test_all_that_lightning_saves_of_the_programs_objects_is_shared`
