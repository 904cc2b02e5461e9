# A brief cut during a join is taken for slow links

Subject: Group. Rank 3. Fixed.

**Found by** an independent test, by a model. On a host that had stuttered, a cut of 1.4 s had the joiner refused for good, as one that cannot keep up.

**Cause.** A learner measures its links' rate anew after a silence. But a host that has lagged waits up to 4 s longer before it calls a member
silent, so the cut counted as time in which the links carried nothing.

**Fix.** The measurement goes by when bytes last arrived, with no such allowance.

**Test.** `tests/group/test_slow_learner.py::test_a_cut_is_no_slow_link_also_on_a_host_that_has_lagged`
