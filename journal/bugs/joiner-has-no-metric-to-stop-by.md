# A Lightning joiner died if its first epoch had no batch left for it

Subject: Connectors. Rank 3. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** 3 of 44 replacements died at their first epoch's end with "Early stopping conditioned on metric v which is
not available". A lone worker that is made to sit out an epoch gives the same error. Theirs had
[another cause](replacement-skips-an-epochs-validation.md) too.

**Cause.** Lightning validates after a batch, so it does not in an epoch with none, and `EarlyStopping` insists on its
metric.

**Fix.** It is not strict at the end of such an epoch. To pass on to the next epoch unseen lost, since the hooks of that
epoch's start would not run.

**Cost.** None.

**Test.**
`tests/torch/integrations/test_lightning_alone.py::test_early_stopping_passes_over_an_epoch_in_which_a_worker_had_no_batch`
