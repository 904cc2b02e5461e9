# A founder's ranks kept the random buffers that each had drawn

Subject: Training. Rank 2. Fixed.

**Found by** an independent test, by a model. Ranks that were seeded by their number trained with two tables of random features. Once constant buffers were checked at each commit, such a founder was told that a bit had flipped.

**Cause.** Rank 0's buffers were handed out after a load, and `found` loads nothing.

**Fix.** `found` hands out its constant and non-persistent buffers too.

**Test.** `tests/torch/ranks/test_frozen_rows.py::test_a_founders_ranks_all_get_the_tables_of_rank_0`
