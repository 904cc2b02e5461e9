# A callback cannot call off a checkpoint that is made up between evaluations

Subject: Connectors. Rank 2. Limit.

**Found by.** A model that read [the fix for the veto](trainer-ignores-veto-of-save.md).

**How it showed.** A callback clears `should_save` in `on_evaluate`. A worker sits out the step that is due, whose writer then leaves. It writes a checkpoint at its next step, and
with a limit of 1 that deletes the one which the callback meant to keep.

**Cause.** The worker cannot tell a checkpoint that was called off from one whose writer died. Both leave no folder, and it has not run the hook for that step.

**Fixed in part.** Once a worker has seen a callback call a checkpoint off, one that it makes up deletes nothing. The next ordinary one deletes down to the limit. Until then there is one more folder, so this is not done for
other programs, whose disks may have no room for it. The checkpoint is still written and later counts for the limit, and a worker that has seen no such call still deletes.

**Why not in full.** Take two runs in which the writer dies just before its hook. In one the hook would have kept the checkpoint, and in the other called it off. The survivor sees the same in both, and
no hook has run anywhere. To make none up would bring back the loss of a checkpoint whenever its writer dies.

**Outcome.** The checkpoint is still written, but its manifest now says that it was made up. It is deleted before any other, and its own save deletes no other kind. So no chosen checkpoint is lost, whatever the worker has seen before.

**Test.** `tests/torch/integrations/test_together.py::test_a_made_up_checkpoint_does_not_count_for_the_limit`
