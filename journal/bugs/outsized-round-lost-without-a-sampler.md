# Without a sampler, a rare sample was lost with its worker's round

Subject: Training. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A sample with an outsized gradient had no effect, and nor had the other steps of that round. Under plain DiLoCo with SGD, a sound worker that alone trained an expert counted in 1 round of 15.

**Cause.** A held worker dropped its offer, although no other worker could train on its batches.

**Fix.** [The offer is clipped, and counts](../wrong-rates.md#without-a-sampler). It cannot count in full, since a fault gives the same gradient.

**Test.** `tests/torch/schemes/test_rates.py::test_without_a_sampler_a_rare_sample_and_its_round_count_clipped`.
