# Going back in a bucket went too far

Subject: Operators. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** With the later manifests deleted, the folder restored step 24 although it held step 128.

**Cause.** A manifest that had once been overtaken kept that verdict for good.

**Fix.** One that was only outranked is ranked again against those that are left.

**Test.** `tests/checkpoint/test_descent.py::test_a_bucket_goes_back_to_the_furthest_manifest_that_is_left`
