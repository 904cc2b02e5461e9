# A file that a model's `save_pretrained` appended to beside its folder was replaced

Subject: Connectors. Rank 2. Fixed.

**Found by.** A reading of the fixes, by a model. 028297a did not have it.

**How it showed.** Under a plain `Trainer`, it held only the last save's line.

**Cause.** The stand-in showed the other files only to a subclass of `Trainer`.

**Fix.** The stand-in is gone, and the program's code [is given the real folder](../tools-checkpoints.md#when-the-programs-own-code-is-given-the-folder).

**Cost.** That entry has it.

**Test.** `tests/torch/integrations/test_in_place.py::test_what_a_model_writes_beside_its_checkpoint_is_kept`
