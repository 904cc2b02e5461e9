# Under streaming, a flip in frozen weights reaches offers until it is found

Subject: States. Rank 2. Open.

**Found by** the model that wrote [the rule for changes](../one-rule-for-changes.md), and reproduced by another.

**How it shows.** A bit flips in one worker's frozen weights, such as the base of a LoRA run. That worker trains on them, and its offers count, until the sync thread next hashes that tensor. It is then repaired. No checkpoint and no joiner gets the bit, and an outsized offer is held back. A run that trains all of its weights is not affected.

**Cause.** Frozen weights are hashed in turn, in up to 2% of the sync thread's time. That is at least 70 s for 13.5 GB at 10 GB/s, and longer if syncs are over a second apart.

87b1b0e9 was no safer. It hashed all of them at every sync, but compared that only with the same step's next hash, to notice a swap. A flip waited for a turn of 32 MiB a step, which is 400 steps for 13.5 GB. In a pair with 537 MB of frozen weights and steps of 0.4 s, on four busy cores, with the flip in three different tensors:

| | seconds until it was found | result |
| --- | --- | --- |
| 87b1b0e9 | 14.8, 10.3, 14.0 | Both stopped. |
| now | 4.6, 10.3, 2.1 | It was repaired. |

**Tried.** Each `commit` hashed all the frozen weights before its inner step. The test below then passes. But the median `commit` of that model went from 2 ms to 15 and 21 ms in two runs, on four cores. In proportion, 13.5 GB would add 0.3 to 0.5 s to a step of 0.4 s. To hash only before each offer saves nothing, since by default a part syncs at every step. And with several ranks the hash reads the leading rank's copy in host memory, so by a reading of the code it never sees a flip in the rows on the GPUs.

**What might work.** Each rank could hash its own rows on its GPU, which should take a few percent of a step. That has not been measured.

**Test.** `tests/known/test_adapter.py::test_no_offer_comes_from_a_flipped_frozen_weight`
