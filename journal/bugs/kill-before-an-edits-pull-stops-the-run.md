# A kill before any standby had pulled an edit stopped the run

Subject: States. Rank 2. Fixed.

**Found by** a model, while it put [edits into the log](../edits-in-the-log.md).

**How it showed.** The only trainer is killed after the update that follows its edit, and before a holder has pulled that. The holders keep the step from before the edit, and no worker can join. `recover` goes on from that step without the edit and the steps since, unless the operator restores a later save of the trainer's.

**Cause.** Until the first pull ended, the edited state had one copy, although the block had returned and later steps were decided.

**Fix.** The only trainer's block returns once a standby or a holder has the edit, and no training follows until then. A notice of preemption ends that wait, and so do 60 s.

**Cost.** Each such edit stops the training for one pull of the changed blocks. A standby that hangs costs 60 s, once.

**What remains.** After those 60 s the trainer logs that its edit has one copy, and trains on, as it does beside [any standby that it has stopped waiting for](unawaited-heir-lacks-the-last-steps.md). A kill then stops the run, and no copy goes on without the edit.

**Tests.** `tests/torch/test_lasting_edits.py::test_the_only_trainers_block_returns_once_a_lagging_standby_has_its_edit` and `tests/worker/test_editing.py::test_a_standby_that_hangs_is_waited_for_once_and_never_goes_on_without_the_edit`
