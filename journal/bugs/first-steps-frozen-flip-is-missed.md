# A flip in frozen weights before a worker's first commit was missed

Subject: States. Rank 2. Fixed.

**Found by** the model that wrote [the check at each commit](frozen-flip-reaches-offers.md).

**How it showed.** A bit flipped in the frozen rows on one rank's device, after they were loaded and before that worker's first `commit`. The worker trained on them from then on, and its offers counted unless they were outsized. No checkpoint and no joiner got the bit.
A worker of one rank had a shorter window, from a tensor's hash until the end of the join, and a later hash found that flip. An early pull made this window long. 87b1b0e9 missed such a flip at any time.

**Cause.** The first sums were taken on trust, so flipped rows became the reference.

| option | what is wrong with it |
| --- | --- |
| Each rank takes its sums as soon as it has its rows. | It shortens the window and does not close it, since the rows are copied from memory that may have been verified minutes ago. It also adds a pass to the join. |
| Check the first sums against the state. | The first commit takes longer. It was chosen. |

**Fix.** Sums that are new count only after two checks. Each rank's must equal those of its rows in the state, or rank 0's for a parameter that is not sharded. The seals must then still hold. That order leaves no moment out, and does not depend on how the rows arrived, so founders, joiners, restores, promotions and repairs share it. The two hooks that took sums at a load are gone.
Between a restore and `found`, [the parities](flip-after-restore-becomes-the-run.md) apply, since `found` first gathers the ranks' rows.

A founder whose ranks hold different copies of one frozen weight now stops at its first commit too. It trained on them before.

**Cost.** The join reads the frozen weights once less. A worker's first commit hashes them, and several ranks also read their rows in host memory. With 537 MB of frozen weights on three busy cores, in three alternating runs:

| ms | first commit | median of the later ones |
| --- | --- | --- |
| before | 55, 63, 60 | 66, 58, 59 |
| now | 140, 133, 147 | 59, 61, 60 |

**Tests.** Those with `first_commit` in their names in `tests/outer/test_frozen_flips.py`. A copy in host memory stands for the device's rows.
