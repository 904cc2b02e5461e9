# The leader's total wins, however many members hold another

Subject: Group. Rank 2. Open.

**Found by** a model, as it put back a test that had been moved to avoid this. With sums in stripes,
a leader whose total differs from the four others' has its own applied by all. If its total does not
fit its own hash, it proposes that record for ever and every member refuses it, which stops the run.

**Cause.** The record carries the leader's hash, and a member whose total differs fetches the
leader's. Nobody compares the members' hashes, and the leader never hashes its bytes again.

**Tried.** No fix was built. The members' votes would have to carry their own hashes.

**Test.** `tests/group/test_exchange.py::test_a_leader_whose_total_differs_gets_the_members` and
`::test_a_leader_whose_total_fits_no_hash_does_not_stop_the_run`
