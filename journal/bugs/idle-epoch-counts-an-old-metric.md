# Under Lightning, a worker with no batch in an epoch could stop a run that was improving

Subject: Connectors. Rank 2. Fixed.

**Found by.** A search for [the same mistake](joiners-first-evaluation-stops-the-run.md) in the other connectors, by a model.

**How it showed.** With a patience of 1, a worker that sat out the second epoch stopped the run at step 12 of 18.

**Cause.** It did not validate, and `EarlyStopping` counted the former epoch's metric again as no improvement.

**Fix.** It makes no check at the end of such an epoch, where it had only been [made lenient](joiner-has-no-metric-to-stop-by.md).

**Cost.** None.

**Test.**
`tests/torch/integrations/test_lightning_alone.py::test_early_stopping_does_not_count_an_old_metric_for_an_epoch_without_a_batch`
