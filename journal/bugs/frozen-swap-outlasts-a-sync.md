# Under streaming, a swap of frozen weights that outlasts a sync passes for a change

Subject: States. Rank 2. Limit.

**Found by** a model's reading, while it mended [swaps of frozen rows](swap-of-some-frozen-rows-is-not-seen.md).

**How it shows.** Against the manual, every streaming worker puts other values into frozen weights for an evaluation, and the sync thread takes a step meanwhile. A checkpoint that is pulled after that step, and before the values are back, can hold them.

**Why no rule serves both.** A streaming program [may load new frozen weights](flip-passes-for-the-programs-change.md) at any time. Take one that does so, evaluates them and waits for its last checkpoint, and one that evaluates the same values and then puts the old ones back. Until it does, both make the same calls and have the same memory. The first one's checkpoint must hold the new values, so the second's does too.

**Test.** `tests/known/test_adapter.py::test_frozen_rows_that_are_swapped_during_a_sync_are_seen`
