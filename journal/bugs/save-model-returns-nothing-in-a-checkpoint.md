# In a checkpoint, a subclass's `save_model` returns `None`

Subject: Connectors. Rank 3. Fixed.

**Found by.** An independent test of the connectors, by a model. It came with 15b6992. 028297a did not have it.

**How it showed.** With no fault. A subclass's `save_model` returns its folder, and another of its saving methods uses that. The first checkpoint raises `TypeError`.

**Cause.** `_fill` in `trainer_saving.py` wraps `save_model` in `marking`, which drops the result.

**Fix.** The wrapper returns it.

**Test.** `tests/torch/integrations/test_folders.py::test_saving_code_may_use_what_its_save_model_returns`
