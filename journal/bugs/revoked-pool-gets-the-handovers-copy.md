# Holders gave a revoked pool the handover's copy, and voted for it

Subject: Operators. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it shows.** The holders' credentials are read-only, so they cannot store a revocation there. After a handover they nominate a revoked instance, serve it the weights and vote for it. No sound trainer can found afterwards.

**Cause.** A waiting holder ignored the list in the copy that it served. Its listener also had other credentials than those that took the entries which it was told.

**Fix.** A starting machine has one set of credentials. Before it asks or answers anybody, it takes the revocations of its handover's copy, of its checkpoint and of all that it has restored, and it passes them to its worker. So a nominee also learns from the copy that it is revoked, before it asks for votes.

**Test.** `tests/outer/test_waiting_holders.py::test_a_waiting_holder_knows_the_revocations_of_its_copy`
