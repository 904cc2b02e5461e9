# `revoke` failed although all had confirmed, if a member's advertised address was out of reach

Subject: Operators. Rank 4. Fixed.

**Found by** an independent test, by a model.

**How it showed.** Given a tunnel's address, the command exited with 1 every time, and said to leave out an address that it had not been given.

**Cause.** It judged the silence of discovered addresses too, and knew only one address for each name.

**Fix.** Only a given address that no worker names counts as silent. Every named worker has to confirm anyway.

**Test.** `tests/ops/test_revoking.py::test_revoke_succeeds_through_another_address_than_the_advertised_one`
