# A join of 200,000 small arrays takes about 2 s

Subject: Views. Rank 4. Open.

**Found by** an independent test, by a model. The state has only 13 MB.

**Cause.** Each array costs some Python in every walk and description, on both ends. Half of the
joiner's time goes to its first walk of the tree.

**Tried.** [Four changes](../cost-of-a-byte.md#very-many-arrays) took it from 2.4 to 2.7 s to 1.9 s on an idle Zen 3 (`benchmarks/join/layouts.py`). On busy or slower cores it can still take over 2 s.

**Test.** `tests/known/test_views.py::test_small_arrays_are_pulled_at_a_pace_of_200_000_in_2_s`
