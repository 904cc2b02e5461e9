# Without a sampler, a repair dropped the damaged part's unsent steps, and any pull under plain DiLoCo the round's

Subject: Training. Rank 1. Fixed.

**Found by** the work on [the other parts](repair-drops-all-unsent-work.md).

**How it showed.** A plain `DiLoCo` worker took three steps, was paused until it had been dropped, and pulled the state again. None of the three reached the group. Under streaming, one flipped bit cost a whole part its unsent steps.

**Cause.** Unsent work is the live weights less the synced ones. Plain `DiLoCo` started again after any load, since it had no record of whose offers had counted. Streaming knew which part was damaged, but not where.

**Fix.** Plain `DiLoCo` now has streaming's record, and treats [a pull as a round that ended without it](../work-through-a-pull.md#plain-diloco). It also keeps its work through a repair that ends within the round.
Under streaming the seals remember which blocks of 64 KiB have failed, and [only those start again](../work-through-a-pull.md#a-damaged-part).

**Cost.** A sound streaming step pays nothing. Without a sampler, plain `DiLoCo` reads its master weights once more in each round, which takes 14 ms for 128 MiB on one core, and its state has one more value of about 15 bytes for each worker.
Before a pull it hashes its state and copies its master weights, as it does for a missed round.

**What is left** has [an open entry](slow-repair-drops-the-rounds-work.md).

**Tests.** `tests/torch/schemes/test_plain_work_through_a_pull.py`, and `test_a_repair_costs_only_the_damaged_blocks_work` and `test_a_repair_keeps_the_damaged_parts_steps` in `tests/torch/schemes/test_work_through_a_pull.py`.
