# Leavers that stayed for their sum could take the majority with them

Subject: Group. Rank 3. Fixed.

**Found by** an independent test, by a model, soon after [the change](each-leave-begins-the-sum-again.md) that caused it. Three of five left during a long sum, and their machines went 2 s later. The run stopped until `swarmfill recover`.

**Cause.** A leaver kept its vote for the 3 s that it stayed.

**Fix.** Nobody stays for a sum unless the other voters are a majority.

**Test.** `tests/lab/simulator/test_steps_end.py::test_leavers_that_hold_most_votes_go_at_once_since_their_machines_may`
