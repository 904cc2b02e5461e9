# The writer died during the last evaluation, and nobody saved the model

Subject: Connectors. Rank 1. Fixed.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** The other workers returned normally, with no checkpoint on any disk.

**Cause.** Only the leader wrote, and nobody checked that it had.

**Fix.** Every worker that stops offers to write, and one takes over from a silent writer. In the middle of a run, the
next leader writes once the group says that the writer has left. See [tools-checkpoints.md](../tools-checkpoints.md).

**Cost.** Workers wait at the end for the last checkpoint, and 10 s more if its writer dies. Those that share no folder
each write it.

**Test.** `tests/torch/integrations/test_together.py::test_another_worker_writes_the_last_checkpoint_if_its_writer_dies`
