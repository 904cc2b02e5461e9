# Ranks with unequal shares of a batch count their samples unequally

Subject: Training. Rank 2. Open.

Found by an independent test of the adapter, by a model. DDP and FSDP2 average the ranks during the backward pass, before `commit` is told
their weights.

Scaling each rank's backward pass by its share would be right for a loss that is a mean, and wrong for a sum, and the adapter cannot tell
which it is. Refusing such a `batch_size` would refuse what works, and miss an epoch's last batch. No fix was built.

Test: `tests/known/test_training.py::test_ranks_with_unequal_shares_of_a_batch_count_each_sample_alike`, which is expected to fail.
