# Under streaming, a flip in frozen weights reaches offers until it is found

Subject: States. Rank 2. Fixed.

**Found by** the model that wrote [the rule for changes](../one-rule-for-changes.md), and reproduced by another.

**How it shows.** A bit flips in one worker's frozen weights, such as the base of a LoRA run. That worker trains on them, and its offers count, until the sync thread next hashes that tensor. It is then repaired. No checkpoint and no joiner gets the bit, and an outsized offer is held back. A run that trains all of its weights is not affected.

**Cause.** Frozen weights are hashed in turn, in up to 2% of the sync thread's time. That is at least 70 s for 13.5 GB at 10 GB/s, and longer if syncs are over a second apart.

87b1b0e9 was no safer. It hashed all of them at every sync, but compared that only with the same step's next hash, to notice a swap. A flip waited for a turn of 32 MiB a step, which is 400 steps for 13.5 GB. In a pair with 537 MB of frozen weights and steps of 0.4 s, on four busy cores, with the flip in three different tensors:

| | seconds until it was found | result |
| --- | --- | --- |
| 87b1b0e9 | 14.8, 10.3, 14.0 | Both stopped. |
| now | 4.6, 10.3, 2.1 | It was repaired. |

**Tried.** Each `commit` hashed all the frozen weights before its inner step. The test below then passes. But the median `commit` of that model went from 2 ms to 15 and 21 ms in two runs, on four cores. In proportion, 13.5 GB would add 0.3 to 0.5 s to a step of 0.4 s. To hash only before each offer saves nothing, since by default a part syncs at every step. And with several ranks the hash reads the leading rank's copy in host memory, so by a reading of the code it never sees a flip in the rows on the GPUs.

That attempt read the wrong copy with the slower function, and was timed on a model that did not compute with its base.

**Fix.** At each commit, every rank adds up the bits of its own frozen rows where they lie. A changed sum sends the worker to its seals before it takes the step, and they tell a flip from the program's write, as before. If the seals hold and one rank's rows differ, those lie in memory of their own, such as a GPU's. The worker then stops, since nothing else would ever find that.

**Cost.** A forward and a backward pass each read the base at least once, and this reads it once more. A model with 537 MB of frozen weights took steps of 512 tokens on three busy cores, in three alternating runs:

| | forward and backward | median commit |
| --- | --- | --- |
| before | 2.6, 3.1, 3.2 s | 17, 27, 21 ms |
| now | 2.8, 3.4, 3.2 s | 49, 74, 82 ms |

That is 1 to 2% of a step. On a GPU that reads 3 TB/s, 13.5 GB would take 4.5 ms, divided among the ranks. That has not been measured. A model with no frozen Parameter pays nothing.

**What is left.** [The first sums were once taken on trust](first-steps-frozen-flip-is-missed.md), and are now checked too. So are [constant buffers](constant-buffers-flip-reaches-offers.md).

**Tests.** Those named `test_no_…` in `tests/outer/test_frozen_flips.py`.
