# The first few failures of a small outage can pass for bad samples

Subject: Training. Rank 2. Fixed.

**Found by** the tests of [the pooled test for outages](../outage-test.md), by a model.

**How it shows.** One small file of a data set that is read in order is away for 20 s. A lone worker gives up as many as three batches before it waits. They are logged and counted in `skipped`.

**Cause.** A few failures beside probes that all load are just what bad samples give.

**Fix.** An unreadable batch is put aside after its second failure, and has its last try at the end of its epoch, or when 1,024 later ones are aside. That takes no further step and no wait.
Giving the samples up and retrying them alone was the first idea. One that came back would be a batch of one, on which BatchNorm raises, and `skipped` would have to fall.

**Cost.** `skipped` counts an unreadable sample later, and the rest of its batch is trained on later. The sampler's state gains `aside`, and older states open.
A run that stops by steps within the epoch has trained on other batches in its place, as with any batch that it did not reach. Its checkpoint still has the batch.
An outage that lasts through that last try [has its own entry](outage-at-an-epochs-end.md).

**Test.** `tests/torch/data/test_outages.py::test_an_outage_that_is_too_small_to_be_seen_costs_no_sample` and `test_a_run_that_stops_by_steps_loses_nothing_to_a_batch_that_is_aside`
