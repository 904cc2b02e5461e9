# A join of 200,000 small arrays takes over 2 s

Subject: Views. Rank 4. Open.

**Found by** an independent test, by a model. The state has only 13 MB.

**Cause.** Each array costs some Python in every walk and description, on both ends. Only speed work
could mend that, and none was tried.

**Test.** `tests/known/test_views.py::test_small_arrays_are_pulled_at_a_pace_of_200_000_in_2_s`
