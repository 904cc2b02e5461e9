# A joiner lacked the state of a subclass of the tool's own callback

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** A subclass of `EarlyStopping` kept the best weights. The founder ended with those of step 20, and the joiner with those of step 40.

**Cause.** A callback was skipped if any of its bases was the tool's.

**Fix.** The class that defines the method decides. The entries of the tool's own class are left out, since the tally carries them. A subclass of Lightning's `Checkpoint` stays each worker's, like its folder.

**Cost.** None.

**Test.** `tests/torch/integrations/test_shared_states.py::test_all_that_lightning_saves_of_the_programs_objects_is_shared`
