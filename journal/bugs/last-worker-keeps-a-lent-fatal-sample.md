# The last worker keeps a batch that it was lent before that became a danger

Subject: Training. Rank 2. Open.

**Found by** an independent test of the clients, by a model. It is what is left of [a sample in two epochs' batches](fatal-sample-lent-in-two-epochs.md).

**How it shows.** Under either DiLoCo, one of a pair raises on a sample near an epoch's end. The other already holds the next epoch's batch with that sample, and dies too. That takes a data set
of few leases. The same goes for a suspect that a worker was lent just before its last companion went, and for a sample that kills silently.

**Not tried.** The last worker's lease could be ended when it holds such a batch. Under streaming that drops its unsent work, and it still races with a trainer that reaches the batch before the
departure is recorded.

**Test.** `tests/known/test_blame.py::test_the_last_worker_gives_back_a_later_epochs_batch_with_a_sample_that_has_raised`, which is expected to fail.
