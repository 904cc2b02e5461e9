# A PEFT run could not be resumed from a checkpoint that had a hidden copy

Subject: Connectors. Rank 3. Fixed.

**Found by.** An independent test of the fixes, by a model. It came with b448a87.

**How it showed.** LoRA ran under a `Trainer` with a saving method of its own, and a writer was killed. Another finished the folder, but every resume from it raised `KeyError`.

**Cause.** `Trainer` loads each subfolder that holds an adapter's weights as one more adapter, and the copy was such a subfolder.

**Fix.** The copy is one level down, in `.swarmfill-whole-*/checkpoint`.

**Cost.** None. 028297a made no such copies.

**Test.** `tests/torch/integrations/test_folders.py::test_an_adapter_is_resumed_from_a_folder_that_has_a_hidden_copy`
