# A request for a handover flooded a group that had no majority

Subject: Group. Rank 4. Fixed.

**Found by** an independent test under load, by a model, which counted about 450 messages a second. Three simulated survivors sent 630.

**Cause.** The request was repeated five times a second. With no leader, each member passes each copy on to two others, for several hops.

**Fix.** While the majority is lost, it is repeated every 5 s.

**Cost.** None once the worker sees the majority again. One that is cut off from the voters gets its request through up to 5 s later.

**Test.** `tests/lab/simulator/test_handover.py::test_a_request_that_finds_no_majority_is_seldom_repeated`
