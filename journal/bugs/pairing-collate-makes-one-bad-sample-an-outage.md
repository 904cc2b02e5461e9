# One corrupt sample stopped workers for five minutes if `collate_fn` refused a single sample

Subject: Training. Rank 3. Fixed.

**Found by** an independent test of the clients, by a model. 028297a did not do it.

**How it showed.** A `collate_fn` mixed pairs and asserted an even batch. One sample of 1,600 could not be read. Two of three workers waited for their storage and were dropped, where 028297a finished in 6 s.

**Cause.** To tell an outage from a bad sample, the loader tries other samples, each as a batch of one. All of those failed in `collate_fn`.

**Fix.** If the last batch still loads, but none of its samples alone does, each probe takes the first one's place in it. So an outage that a cache hides is still seen. Probing without `collate_fn`
would miss a data set that gives `None` for a file that it cannot read.

**Cost.** One more sample is read after a failure. Such a program's probes are whole batches, within the same limit of time. It gives up the whole batch, since every sample fails alone.

**Test.** `tests/torch/data/test_bad_data.py::test_a_collate_fn_that_needs_pairs_does_not_make_one_bad_sample_an_outage` and `test_an_outage_that_a_cache_hides_in_part_blames_no_sample`
