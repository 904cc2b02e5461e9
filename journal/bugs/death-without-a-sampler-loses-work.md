# Without a sampler, the DiLoCos lose the unsent work of a worker that dies or is found wrong

Subject: Training. Rank 1. Closed: [the guarantees](../../docs/guarantees.md#what-no-design-can-promise) state it.

**Found by** the design.

**Why it cannot be fixed.** Those steps exist only in that worker's live weights, and nobody else knows which batches they were of. To copy them elsewhere at each step is data-parallel training, which these links cannot carry. Steps that were trained on a damaged state must not count.
The same holds for a worker that leaves, for the parts that are not due, and for one that is away for the whole drain of a handover.

**What helps.** A `Sampler` records the batches, and deals them again. The README's loop has one.

**Test.** `tests/outer/stories.py` checks that every other step arrives.
