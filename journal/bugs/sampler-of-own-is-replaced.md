# A loader's own sampler or `__iter__` was replaced in silence

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** Held-out samples were trained on.

**Cause.** Subclasses passed for the stock classes, and a sequential sampler's length was not checked.

**Fix.** Both must iterate as PyTorch's or Accelerate's do, over the whole data set. Others are refused before the run.

**Cost.** At first, [a loader that only passes its batches on](passing-loader-is-refused.md) was refused too.

**Test.** `tests/torch/integrations/test_loaders.py::test_a_loader_that_chooses_or_changes_its_samples_is_refused`
