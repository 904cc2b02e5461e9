# A member whose address stopped working was never found hidden

Subject: Group. Rank 1. Fixed.

**Found by** an independent test of networks, by a model. `status` showed no hidden member and no
single point of failure, and such a member could become the proposer.

**Cause.** A member that had once been reached was never tried again.

**Fix.** It is tried again whenever its link is replaced. Trying all members at intervals lost,
since any partial partition would then cost its members their roles.

**Cost.** One more trial connection for each replaced link to a voter.

**Test.**
`tests/lab/simulator/test_strangers.py::test_a_member_whose_address_lapses_is_found_undialable_and_the_lead_stays_with_another`
