# Without a sampler, the DiLoCos lose the unsent work of a worker that dies or has trained on damaged weights

Subject: Training. Rank 1. Closed: [the guarantees](../../docs/guarantees.md#what-no-design-can-promise) state it.

**Found by** the design.

**Why it cannot be fixed.** Those steps exist only in that worker's live weights, and nobody else knows which batches they were of. To copy them elsewhere at each step is data-parallel training, which these links cannot carry. Steps that were trained on a damaged state must not count, and those whose starting weights a flip has destroyed [cannot be measured](repair-drops-some-unsent-work.md). A repair [can still drop more than those](slow-repair-drops-the-rounds-work.md).
None of this holds for a worker that is alive and sound: see [a leave](leaver-keeps-its-steps.md), [a repair](repair-drops-all-unsent-work.md) and [an absence from a drain](absent-workers-steps-miss-a-handover.md).

**What helps.** A `Sampler` records the batches, and deals them again. The README's loop has one.

**Test.** `tests/outer/stories.py` checks that every other step arrives.
