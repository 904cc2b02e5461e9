# A joiner's first gradient is dropped unless it calls `ready`

Subject: Views. Rank 4. Open.

**Found by** a model's comparison of the manual's pages. One says that none is dropped.

**Cause.** A joiner has no rank until its first `commit`, so that nobody waits for a first step that
compiles. No sample is lost. Nothing was tried.

**Test.** `tests/known/test_views.py::test_a_joiners_first_gradient_counts`
