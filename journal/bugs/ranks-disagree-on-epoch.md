# Ranks read different epochs from the sampler, and hung

Subject: Training. Rank 3. Fixed.

Found by an independent test of the adapter, by a model. Rank 0's program held the sampler that the thread which syncs advances, and the
others held mirrors from the last call.

Between two calls, rank 0's training thread is now told the mirror's `epoch`, `done` and `skipped` too. It costs nothing.

Test: `tests/torch/ranks/test_changes.py::test_the_sampler_tells_every_rank_the_same_between_two_calls`.
