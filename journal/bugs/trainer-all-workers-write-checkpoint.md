# Every worker wrote a checkpoint that a callback asked for after an evaluation

Subject: Connectors. Rank 1. Fixed.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** Three workers wrote the same files at once, with no error, and `torch.load` later failed on them.

**Cause.** The veto on all but the leader ran in two hooks, and the loop reads `should_save` after two more.

**Fix.** The request is taken from the loop whichever hook makes it, and the choice is made where the writing is. A veto
in two further hooks lost: `Trainer` reorders its callbacks on a resume, and a direct call would pass it. See
[tools-checkpoints.md](../tools-checkpoints.md).

**Cost.** None.

**Test.**
`tests/torch/integrations/test_together.py::test_one_worker_writes_a_checkpoint_that_is_asked_for_after_an_evaluation`
