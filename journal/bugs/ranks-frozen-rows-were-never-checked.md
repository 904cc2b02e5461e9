# Under `Replica` and plain DiLoCo, a flip in one rank's frozen rows was never found

Subject: States. Rank 2. Fixed.

**Found by** the model that fixed [the same fault under streaming](first-steps-frozen-flip-is-missed.md), by reading, and then reproduced.

**How it showed.** A worker had several ranks, and a bit flipped in the frozen weights on one rank's device. All of its later gradients came from that bit, and counted. No checkpoint and no joiner got it.

**Cause.** These schemes hash their state in each step, but that is rank 0's whole copy. The ranks' frozen rows are written only at a load.

**Fix.** They use streaming's check at each commit. Their states need no seals for it, so a worker of one rank pays nothing. Nor does a `Replica` with `after_step`, whose ranks get all their rows anew in each step.
Rows whose sums have not changed are never blamed. So a flip in rank 0's copy of a plain parameter, which is the state itself, is still left to the repair.

**Cost.** Each rank reads its frozen rows once more in each step, and the ranks exchange one more message. [Streaming's figures](frozen-flip-reaches-offers.md) apply. A model with no frozen Parameter pays nothing.

**Test.** `tests/torch/ranks/test_frozen_rows.py`
