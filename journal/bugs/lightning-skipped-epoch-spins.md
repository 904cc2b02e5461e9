# Giving -1 from `on_train_batch_start` spun for ever

Subject: Connectors. Rank 3. Fixed.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** Epochs ended at one step, again and again.

**Cause.** The same share was offered in each.

**Fix.** An epoch that begins, or a run that ends, with a share in hand raises `ConfigError`.

**Cost.** None.

**Test.** `tests/torch/integrations/test_lightning_alone.py::test_what_lightning_does_and_the_group_cannot_follow`
