# `save` ended a streaming worker that could have been repaired

Subject: Training. Rank 3. Fixed.

**Found by** an independent test, by a model. At 3bb0b7c it saved the flipped bit.

**How it showed.** If `save` was the first to find a flipped bit, it raised, although another worker had a right copy. That ended most programs, with no checkpoint.

**Fix.** A member waits for the repair, as it does in `synced()`, and then saves.

**Test.** `tests/outer/test_flips.py::test_a_save_that_finds_it_waits_for_the_repair`
