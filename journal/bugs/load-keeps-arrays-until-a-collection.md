# A joiner kept its first arrays until the next garbage collection

Subject: States. Rank 4. Fixed.

**Found by.** The project's own tests on Python 3.15.

**How it showed.** The test that a rolling joiner keeps nothing that `apply` has replaced passed on 3.11 and failed on
3.15.

**Cause.** Two recursive inner functions, in the decoder and in the merge, refer to themselves. Their closures held the
loaded arrays until the collector ran, which on 3.11 it happened to do in time.

**Fix.** Both let go of what they hold before they return.

**Cost.** None.

**Test.** `tests/state/test_turnover.py::test_a_load_leaves_no_cycle_that_keeps_an_array_until_the_next_collection`
