# A kill during rotation left only a checkpoint that was refused

Subject: Connectors. Rank 1. Fixed.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** The older one was in pieces, and the newer was said not to have been written under Swarmfill.

**Cause.** Swarmfill's file was added in `on_save`, after the deletion.

**Fix.** It is written before the folder takes its name, and an old folder loses its name before its files. The program
that showed it lists the older folder once the newer appears, and that is now gone by then, so it was rerun with the
kill aimed at that moment. See [tools-checkpoints.md](../tools-checkpoints.md).

**Cost.** None.

**Test.** `tests/torch/integrations/test_own_saves.py::test_a_checkpoint_is_whole_before_an_older_one_is_deleted`
