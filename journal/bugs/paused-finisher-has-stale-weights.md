# A streaming worker that was paused near the end gave stale synced weights in silence

Subject: Training. Rank 2. Fixed.

Found by an independent test of the adapter, by a model. The others finished and left, and its wait for the due syncs ran out without a
word.

Nobody is left to take them from, so `synced()` now raises, and `synced(stale=True)` gives them. Raising from `close` would have turned an
orderly exit on a notice of preemption into a crash. A program that has already been told of a failure by `commit` can rescue the weights as
before.

Test: `tests/torch/schemes/test_streaming.py::test_a_worker_that_left_without_the_syncs_that_were_due_says_so`.
