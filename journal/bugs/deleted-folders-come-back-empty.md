# A folder that was deleted during a save came back empty

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model. 028297a did not have it.

**How it showed.** A subclass's `_save` kept its two newest exports. The deleted ones came back empty and new, so a good one was deleted in their place.

**Cause.** The stand-in's mirror of a folder was taken for a new one once the real folder had gone.

**Fix.** A mirror comes home only for what is new in it. One that the program deletes takes the real folder with it.

**Cost.** None.

**Later.** The stand-in is gone, and the program's code [is given the real folder](../tools-checkpoints.md#when-the-programs-own-code-is-given-the-folder). That replaces this fix and its cost.

**Test.** `tests/torch/integrations/test_own_saves.py::test_a_folder_that_is_deleted_during_a_save_stays_so`
