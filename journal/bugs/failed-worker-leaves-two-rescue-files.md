# A lone worker that ends with an error can leave two rescue files

Subject: Operators. Rank 4. Open.

**Found by** the test suite.

**How it shows.** Once, a worker that already had a rescue file wrote a second as it exited with status 3, and both stayed. Nothing is lost.

**Cause.** It is untraced. The file of the last copy does not replace the one that was written when the worker became the only member.

**Left to try.** Delete the earlier file once a later sound one is whole.

**Test.** `tests/worker/test_rescue.py::test_it_is_deleted_when_the_worker_ends_well` is an expected failure for that outcome only.
