# `revoke` did not know of a cut-off standby whose address it was not given

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A standby was cut off from the members while a name was revoked. The command neither told it nor named it, and the revoked name could pull its copy.

**Cause.** Members forgot a learner that fell silent, and the address of a member that they dropped.

**Fix.** Each worker remembers the last 256 that it has lost sight of, by address alone if another member fed them. `revoke` tells each that it can reach, and names the rest. [Those cannot be told](silent-worker-cannot-be-told.md).

**Cost.** 3 s for every 64 silent addresses.

**Test.** `tests/ops/test_revoking.py::test_revoke_names_a_paused_standby_that_the_group_has_forgotten`, and the test after it.
