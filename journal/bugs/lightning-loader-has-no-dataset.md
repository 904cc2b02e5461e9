# `trainer.train_dataloader.dataset` was an `AttributeError`

Subject: Connectors. Rank 3. Fixed.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** A hook that read it ended the worker.

**Cause.** The stand-in had only a length and batches.

**Fix.** It passes other attributes on to the program's loader.

**Cost.** None.

**Test.** `tests/torch/integrations/test_lightning_alone.py::test_lightnings_options`
