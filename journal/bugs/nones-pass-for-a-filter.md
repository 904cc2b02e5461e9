# A small outage that gave `None` passed for a filter

Subject: Training. Rank 2. Fixed.

**Found by** the tests of [a related fix](newcomer-drops-nones-in-an-outage.md), by a model.

**How it showed.** A run began, or was restored, while under a tenth of its data was away, and `collate_fn` dropped the `None`s. Those samples were logged, but neither trained on nor counted in `skipped`.
The manual recommends `None` for a failed read, so this was ordinary use.

**Cause.** The loader guessed from their number. If over one batch in a hundred had a `None`, it took the data set to filter, and a filter gives the same reads as such an outage.

**Fix.** The program declares a filter, with `filters=True`. Otherwise a `None` is a failed read, and the log says once how to declare. The guess, `seldom_fail`, is gone.
A declared filter's batch is also used when it has failed for another reason before, where its `None`s used to be blamed.
Nor do they count as failed reads. An independent test found that they still did: a filter of a third, or of 200 samples in a row, cost a wait of five minutes, and one of a twelfth hid an outage of 4%.

**Cost.** A filter that is not declared loses nothing, but trains slowly: an epoch of 200 batches that drops one sample in 25 took 641 steps.

**Tests.** `tests/torch/data/test_outages.py::test_a_small_outage_that_collate_fn_hides_from_a_founder_costs_no_sample`, the five after it, and `tests/torch/integrations/test_declared_data.py`
