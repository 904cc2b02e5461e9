# A writer that was paused replaced a log beside the checkpoints with its last line

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model. 028297a did not have it.

**How it showed.** Another worker took the save over. When the first woke, `earlier 4 8 12` became `12`.

**Cause.** Its draft had been removed with its links. The program made the folder and the file again, and that file was brought home.

**Fix.** A writer that no longer holds its draft brings nothing home.

**Cost.** None.

**Later.** The stand-in is gone, and the program's code [is given the real folder](../tools-checkpoints.md#when-the-programs-own-code-is-given-the-folder). That replaces this fix and its cost.

**Test.** `tests/torch/integrations/test_own_saves.py::test_a_writer_whose_claim_was_taken_away_replaces_nothing_beside_it`
