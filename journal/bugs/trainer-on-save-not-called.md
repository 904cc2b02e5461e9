# `on_save` was never called for a subclass that writes its checkpoints by itself

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the clients and connectors, by a model. 028297a did not have it.

**How it showed.** A `_save_checkpoint` that does not call `super()` got no `on_save`, so uploads stopped in silence. Both workers wrote the last step's folder.

**Cause.** Both go by the folder's stamp, which only a draft was given.

**Fix.** Such a folder is stamped once the subclass has returned, and `on_save` is called.

**Cost.** None. A subclass that writes under another name may still write the last step's on each worker, one after the other.

**Test.** `tests/torch/integrations/test_together.py::test_a_checkpoint_that_a_subclass_writes_by_itself_is_announced_once`
