# After resuming a finished round, a reset of Lightning's epochs trained nothing

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model. 028297a had it too.

**How it showed.** `fit(ckpt_path=...)` had nothing left to do. After `epoch_progress.reset()`, the next `fit` returned after 0 of 36 batches.

**Cause.** The first `fit` never began to train, so the second used its checkpoint, with the epoch that it held.

**Fix.** If the count of epochs has changed since that checkpoint was left unused, the count wins, as it does [in any second `fit`](lightning-fit-after-reset-trains-nothing.md).

**Cost.** None.

**Test.** `tests/torch/integrations/test_lightning_alone.py::test_a_reset_after_resuming_a_finished_round_trains_another`
