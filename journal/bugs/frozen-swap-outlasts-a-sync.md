# Under streaming, a swap of frozen weights that outlasted a sync passed for a change

Subject: States. Rank 2. Fixed.

**Found by** a model's reading, while it mended [swaps of frozen rows](swap-of-some-frozen-rows-is-not-seen.md).

**How it showed.** Against the manual, every streaming worker put other values into frozen weights for an evaluation, and the sync thread took a step meanwhile. A checkpoint that was pulled after that step, and before the values were back, could hold them.

**Cause.** A streaming program was free to load new frozen weights at any time, so each step took whatever it found there for right.

**Fix.** Under [the rule for changes](../one-rule-for-changes.md), frozen weights keep their seals until a declared block changes them. Other values are neither served nor saved, for however many steps they stay. If they are gone by the trainer's next `commit`, nothing else happens.

**Cost.** A sync no longer hashes all the frozen weights, which it did to notice a swap.

**Tests.** `tests/torch/test_editing.py::test_frozen_rows_that_are_swapped_during_a_sync_are_seen` and `test_a_swap_that_outlasts_syncs_reaches_no_checkpoint_and_costs_nothing`
