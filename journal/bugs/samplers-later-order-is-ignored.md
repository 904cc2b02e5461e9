# A sampler's own order in a later epoch was ignored

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** A sampler that differed only in epoch 3 of 6 passed its trial.

**Cause.** Only the first three epochs and the last were tried.

**Fix.** Up to 100 epochs or a million indices are tried before the run, and each epoch again as it begins.

**Cost.** Such a sampler is walked once more in each epoch.

**Test.** `tests/torch/integrations/test_own_code.py::test_a_sampler_with_an_order_of_its_own_in_one_epoch_is_refused`
