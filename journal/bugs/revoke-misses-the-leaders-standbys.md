# `revoke` succeeded without telling the standbys of a revoked leader

Subject: Operators. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** `revoke oslo/` exited with 0, and that lab then pulled the state from three standbys. A standby that was itself revoked was not listed as shut out.

**Cause.** The command learned of standbys only from the members that took the revocation, and its status went by the members alone.

**Fix.** It surveys every member and learner first, the revoked included, and tells each. It succeeds only once every standby and holder has confirmed or has gone, and names the others.

**Cost.** One more request to each worker, and 3 s for each round in which one cannot be dialled.

**Test.** `tests/ops/test_revoking.py::test_a_standby_that_only_the_revoked_leader_knows_of_confirms_too`, and the two tests after it
