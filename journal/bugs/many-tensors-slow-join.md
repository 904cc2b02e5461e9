# A join of 200,000 small arrays takes over 2 s

Subject: Views. Rank 4. Open.

**Found by** an independent test, by a model. The state has only 13 MB.

**Cause.** Each array costs some Python in every walk and description, on both ends. Half of the
joiner's time goes to its first walk of the tree.

**Measured.** Over loopback the join took 1.92 s in two runs on idle cores, and 2.4 s on busy ones.

**Test.** `tests/known/test_views.py::test_small_arrays_are_pulled_at_a_pace_of_200_000_in_2_s`
