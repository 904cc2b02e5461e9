# Ranks with unequal shares of a batch count their samples unequally

Subject: Training. Rank 2. Limit.

Found by an independent test of the adapter, by a model. DDP and FSDP2 average the ranks during the backward pass, before `commit` is told
their weights.

**Why scaling each rank by its share is not safe.** Take a batch of three on two ranks, and two programs that both call `commit(weight=len(batch))`. One takes the mean of its
samples' losses, and they count 0.75, 0.75 and 1.5 times. The other also multiplies that mean by its share, as careful programs under DDP do, and
they count once each. The adapter gets the same calls from both. Scaling each rank's backward pass by its share, 4/3 and 2/3, makes the first right,
and makes the second count 1.33, 1.33 and 0.67 times. A loss that is a sum is spoiled likewise.

Only equal shares are right for all of them. Repeating samples until the shares are equal gives a rank the whole batch when the two numbers have no
common factor, which may not fit its memory. Refusing such a `batch_size` would refuse what works, and miss an epoch's last batch. The manual says how to
scale the loss, and `batches` now warns once of such a `batch_size`, which is no fix.

Dealing only multiples of the ranks, and carrying the remainder, was not built. It makes batches of 3 out of a `batch_size` of 4 on three ranks. An epoch then has
a third more steps than the program's schedule, and each sample counts 4/3 times, in the careful program too.

**Why it is a limit.** Plain DDP gives the same counts for the same shares, and the remedy in the manual gives each sample a count of 1.

**Test.** `tests/torch/test_limits.py::test_ranks_with_unequal_shares_of_a_batch_count_samples_as_plain_ddp_does` and the test after it.
