# A notice that had also killed an evaluation's loader saved nothing

Subject: Connectors. Rank 1. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** With `dataloader_num_workers=1`, a SIGTERM to the process group during an evaluation crashed every worker, with no checkpoint.

**Cause.** A connector saved only if its tool's loop ended normally.

**Fix.** The connector tells its worker the checkpoint's place. However the worker comes to close, it saves there if a notice has had no save, or logs why it cannot. Only the first rank does that, and needs no other, so a rank that waits in a collective holds nothing up. A rank that fails tells it of the notice. An error after a notice blames no batch. See [the last saves](../last-saves.md).

**Cost.** If another rank fails first, the save must fit into the 20 s after which a stuck rank's process is ended.

**Test.** `tests/torch/connectors/test_notices.py`
