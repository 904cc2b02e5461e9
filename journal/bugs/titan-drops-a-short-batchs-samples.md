# torchtitan dropped samples of a batch that had fewer than its ranks

Subject: Connectors. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** On four ranks with room for one sample each, 84 samples were trained on, and 92 were counted.

**Cause.** Every rank gets all of such a batch, and the connector kept only as many as one rank has room for.

**Fix.** That step takes as many microbatches as the samples need. They are the same on every rank, and so count once in the mean. Dividing the batch would
leave some ranks with no sample whose form they could fill up.

**Cost.** Such a step takes up to as many microbatches as there are ranks, about once an epoch.

**Test.** `tests/torch/connectors/test_short_batches.py::test_torchtitan_trains_on_all_of_a_batch_that_has_fewer_samples_than_ranks`.
