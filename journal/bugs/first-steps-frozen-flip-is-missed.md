# With several ranks on GPUs, a flip in frozen weights during a worker's first step is never found

Subject: States. Rank 2. Open.

**Found by** the model that wrote [the check at each commit](frozen-flip-reaches-offers.md).

**How it shows.** A bit flips in the frozen rows on one rank's device, after they were loaded and before that worker's first `commit`. The worker trains on them from then on, and its offers count unless they are outsized. No checkpoint and no joiner gets the bit.
A worker of one rank is not affected, nor is a run that trains all of its weights. 87b1b0e9 missed such a flip at any time.

**Cause.** The other ranks get their rows only as `join` ends, so their first sums are taken at the first commit. The flipped rows then become the reference.

**Tried.** Nothing yet. Each rank could take its sums as soon as it has its rows.

**Test.** The last of `tests/outer/test_frozen_flips.py`, in which a copy in host memory stands for the device's rows.
