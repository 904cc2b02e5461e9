# An edit that no commit has followed dies with its trainer, even if it was saved

Subject: States. Rank 2. Open.

**Found by** a model, while it put [edits into the log](../edits-in-the-log.md).

**How it shows.** Under `Replica` or in the core API, the last trainer edits, saves, and is killed before its next commit. A standby takes over without the edit, and its later saves replace that checkpoint. In the core API an orderly close does the same. So does a kill under plain DiLoCo, if the block came while the round was closing.

**Cause.** The log hears of an edit with the next update, and there the block takes no step of its own.

**Tried.** Both DiLoCos now take a step at the end of the block, and a PyTorch trainer takes empty ones as it closes. Where each commit is the program's step, that would put the workers' loops out of step. A record with no update could carry the mark.

**Test.** `tests/known/test_edits.py`
