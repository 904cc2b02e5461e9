# A notice to the whole job killed a forked pool, so the program hung and saved nothing

Subject: Connectors. Rank 1. Fixed.

**Found by** an independent test, by a model. No release had it.

**How it showed.** systemd and Slurm send SIGTERM to every process. A loop that prepared its batches with `pool.map` then waited for ever for a task whose process had died.

**Cause.** [An earlier fix](child-inherits-the-notices-handler.md) gave each forked child the default action, whoever sent the signal.

**Fix.** The child ends only if its parent has sent the signal, which is how a pool ends it. Any other runs the handler that it has inherited. Python does not tell a handler the sender, so this is in C.

**Test.** `tests/torch/test_notice.py::test_a_child_outlives_a_notice_from_anybody_else`
