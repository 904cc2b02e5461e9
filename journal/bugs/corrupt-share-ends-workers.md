# A corrupt file with samples in most batches ended the worker after five minutes

Subject: Training. Rank 3. Fixed.

**Found by** an independent test, by a model. 22d16f27 does the same.

**How it showed.** One file, 4% of a shuffled data set, went corrupt for good. With batches of 64, the worker waited five minutes and then raised, where it should skip those samples. Two of three seeds did so, so most of a group's workers would end together.

**Cause.** To see whether the storage answers, the loader read four whole batches, the same at each try. 93% of those hold a bad sample, so the storage passed for away.

**Fix.** If all four fail, it makes a fifth of samples that load alone. That one has the full size, so a `collate_fn` that fails for every whole batch still raises, and no sample is blamed for it.
Whether the failures are an outage is decided as before, by how suddenly they began.

**Cost.** Up to twice a batch's single reads, and only after four batches have failed.

**Tests.** `tests/torch/data/test_outages.py::test_a_corrupt_file_that_is_in_most_batches_costs_only_its_own_samples`, and the two after it
