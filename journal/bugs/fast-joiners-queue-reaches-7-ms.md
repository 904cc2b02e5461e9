# The queue at a fast joiner's link reaches 7 ms

Subject: Views. Rank 4. Open.

**Found by** [a review of changed tests](../changed-tests.md#after-51665d9), by a model. In the pacer's model of a 24 Gbit/s link, the longest queue is 6.9 ms, where the aim is 5 ms. Nothing is lost, and the link stays over 95% full.

**Cause.** It came with a change to the pacer, and has not been traced further.

**Test.** `tests/bulk/test_pacer.py::test_a_fast_joiners_queue_stays_under_5_ms` is expected to fail.
