# `revoke` took a firewall's refusal for a member's death

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A member behind a rejecting firewall was cut off just before the command, which succeeded without naming it. It then served the revoked name.

**Cause.** Every refused connection counted as a death.

**Fix.** A member that the group cannot dial must confirm, whatever its address answers. Any other worker that has not confirmed, and whose address refuses, is named in one line. Nobody dials a standby, so for one of those a refusal may mean either.

**Cost.** That line also names workers that did end. A hidden member that dies during the command makes it fail once.

**Test.** `tests/ops/test_revoking.py::test_a_refused_connection_is_no_proof_of_death`
