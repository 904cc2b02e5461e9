# A newcomer that everybody can dial waited 2.5 s for its rank

Subject: Group. Rank 4. Fixed.

**Found by** a model, in the trace of seed 772001772.

**Cause.** In a run that sums in stripes and has undialable members, a newcomer gets no rank until its knocks have had the time to fail. Only failures were reported, so a newcomer that everybody had reached waited just as long.

**Fix.** The voters and the undialable members also report a knock that reaches such a newcomer. The wait ends once all of them have. In that seed the time from admission to rank fell from 4.9 to 2.5 s. If a report is lost, the wait is as before.

**Wrong guess.** That the time went to checking the newcomer's state, and that NAT played no part.

**Test.** `tests/lab/simulator/test_nat.py::test_a_newcomer_that_all_can_dial_does_not_wait_for_its_knocks_to_fail`
