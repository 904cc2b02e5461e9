# Under Trainer, a batch with no labels weighed by its number of microbatches

Subject: Connectors. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** Of two workers with the same batch, one's samples counted for 0.88, and the other's for 0.13.

**Cause.** The connector looked for the samples' number in the collated batch, and took 1 if it had neither `labels` nor the model's main input.

**Fix.** The samples are counted as they are collated.

**Test.** `tests/torch/connectors/test_short_batches.py::test_a_batch_with_no_labels_weighs_by_its_samples_and_drop_last_keeps_its_shape`.
