# Ranks with unequal shares of a batch count their samples unequally

Subject: Training. Rank 2. Closed: [the guarantees](../../docs/guarantees.md#what-no-design-can-promise) state it.

Found by an independent test of the adapter, by a model. DDP and FSDP2 average the ranks during the backward pass, before `commit` is told
their weights.

**Tried.** Two fixes were patched into the adapter, and run on two ranks with batches of three. Two programs both call `commit(weight=len(batch))`. One takes the mean of its
samples' losses. The other also multiplies that by its share, as careful programs under DDP do.

| how often the three samples count | the mean | the careful program |
| --- | --- | --- |
| As it is, and under plain DDP | 0.75, 0.75, 1.5 | 1, 1, 1 |
| Each rank's backward pass is scaled by its share | 1, 1, 1 | 1.33, 1.33, 0.67 |
| Samples are repeated until the shares are equal | 1, 1, 1 | 2, 2, 2 |

Each mends one program and spoils the other in silence. Repeating also gives a rank the whole batch when the two numbers have no common factor, which may not fit its memory.

**Why it is a limit.** The adapter gets the same calls from both programs, so it cannot choose. Only equal shares of different samples serve both, and an epoch whose length is no multiple of the ranks has none.
To refuse such a `batch_size` would refuse the careful program, and miss an epoch's last batch. `batches` warns once, which is no fix.

**Test.** `tests/torch/test_limits.py::test_ranks_with_unequal_shares_of_a_batch_count_samples_as_plain_ddp_does`, and the test after it.
