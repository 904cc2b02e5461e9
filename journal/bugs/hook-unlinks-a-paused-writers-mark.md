# A hook that unlinks its folder's files takes a paused writer's mark, and that writer then spoils the checkpoint

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the connectors, by a model. In 028297a the woken writer silently replaced the last checkpoint by its own older one. 15b6992 did not change it.

**How it showed.** Two workers save to one name, with a hook that first unlinks every file there, hidden ones too. One is paused in the hook at step 8. The other saves up to step 24 and ends, and the first wakes.
`load_state` refuses the folder, and there is no other checkpoint. A later save would have mended it.

**Cause.** The mark is a file in the folder. The writer that takes over puts one back for the silent writer, whose claim it then removes. The next save's hook unlinks that too, so no copy is kept.

**Tried.** Nothing. A writer could put back, after its save, the others' marks that it saw before.

**Fix.** The marks and the spare copy now lie beside the folder. See [the design](../tools-checkpoints.md#whose-files-they-are).

**Test.** `tests/torch/integrations/test_writers.py::test_a_woken_writer_spoils_nothing_although_the_hook_unlinks_files`
