# A write that was undone makes a second `found` train a round twice

Subject: Training. Rank 2. Open.

**Found by** an independent test of the fixes to the sampler, by a model. 028297a repeats samples there too.

**How it shows.** Under either DiLoCo, a worker evaluated an average in its model, put its own weights back, left, and founded again. 35 samples counted twice.

**Cause.** [`found` keeps the worker's own steps](founding-again-trains-samples-twice.md) only if no parameter's version has changed since its last commit.

**Tried.** Reading the versions as the block ends passes this, and [loses samples](founding-again-drops-the-last-sync.md) if its last line loads the synced weights. That is worse. A digest of the weights at leaving would tell both, and was not built.

**Test.** `tests/torch/test_streaming_sampler.py::test_an_evaluation_before_a_second_found_repeats_no_sample`, which is expected to fail.
