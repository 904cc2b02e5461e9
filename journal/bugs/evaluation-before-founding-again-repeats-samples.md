# A write that was undone made a second `found` train a round twice

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the fixes to the sampler, by a model. 028297a repeats samples there too.

**How it showed.** Under either DiLoCo, a worker evaluated an average in its model, put its own weights back, left, and founded again. 35 samples counted twice.

**Cause.** [`found` kept the worker's own steps](founding-again-trains-samples-twice.md) only if no parameter's version had changed since its last commit.

**Fix.** It compares [a checksum of the values](founding-again-drops-the-last-sync.md), on every rank. Reading the versions as the block ends had passed
this test too, and lost samples if its last line loaded the synced weights.

**Cost.** That of the checksum. Weights that the program has really changed may or may not hold the last steps, so `found` [refuses them](../second-found.md) while batches are unsent.

**Test.** `tests/torch/schemes/test_streaming_sampler.py::test_an_evaluation_before_a_second_found_repeats_no_sample` and
`test_ranks_that_evaluate_before_a_second_found_repeat_no_sample`.
