# A few corrupt samples in a small source stopped the run, or ended its founder

Subject: Training. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** One in 16 samples of a small source was corrupt, which was 0.3% of all reads. Two of three workers took that for an outage, and waited. With one such sample in its first batch, a founder raised before its first step.

**Cause.** The probes came from the failing source, and were compared with the usual share of all sources. A worker that had yet to read a batch had no proof that reading works, since each control batch from the small source had a bad sample too.

**Fix.** A worker keeps its reads, its lasting failures and their rechecks by source, and so do the run's counts and what a joiner is told. A new worker also tries a batch of samples that load alone.
A verdict names only the samples of the source that was probed. Before, one source's corrupt sample got those of another source blamed while its storage was away.

**Cost.** A mixture that an earlier release saved has no counts by source, so its workers learn each source's usual share anew.

**Tests.** `tests/torch/data/test_mixtures.py::test_a_few_bad_samples_of_a_small_source_pass_for_no_outage`, `test_a_small_sources_bad_sample_in_the_first_batch_ends_no_founder` and `test_one_sources_bad_sample_does_not_get_anothers_outage_blamed`
