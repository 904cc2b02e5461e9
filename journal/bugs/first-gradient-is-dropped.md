# A joiner's first gradient is dropped unless it calls `ready`

Subject: Views. Rank 4. Limit.

**Found by** a model's comparison of the manual's pages. One said that none is dropped.

**Cause.** A joiner has no rank until its first `commit`, so that nobody waits for a first step that
compiles. No sample is lost.

**Tried.** `join` asked for the rank and waited for it. The test below then passed. But a rank comes
only with a step. In the simulator a join took 0.65 s instead of 0.26 s with steps of 0.4 s, and 4.84 s
instead of 0.25 s with steps of 5 s, which breaks the promise of 2 s. The group would also wait for
whatever the program does between `join` and its loop. It was not kept. Counting the gradient without
a rank is wrong, since it was computed on the share of rank 0.

**Test.** `tests/known/test_views.py::test_a_joiners_first_gradient_counts`
