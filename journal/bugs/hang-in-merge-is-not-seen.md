# A streaming trainer that stalled as it merged a sync never counted as hung

Subject: Training. Rank 3. Fixed.

Found by reading, by a model. Its clock was stopped from the wait for the syncs until the end of the merge, where a rank can hang. The clock
now runs again before the merge. It costs nothing.

Test: `tests/torch/schemes/test_streaming.py::test_a_trainer_that_stalls_as_it_merges_counts_as_hung`.
