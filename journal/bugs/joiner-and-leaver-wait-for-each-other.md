# A joiner and a member that had left waited for each other for 5 s

Subject: Group. Rank 4. Fixed.

**Found by** a run of fresh seeds, by a model: seeds 1400005614 and 1400006472, whose joins took 4.6 and 5.0 s.

**Cause.** A leaver lingers as a learner until its followers have its last updates. A joiner took it for a peer, and asked it for a piece of a later update. The leaver held the request, though it fetches nothing more, and answered the joiner's pings. So the joiner waited until the leaver's time ran out.

**Fix.** A leaver that no longer follows the run declines such requests, and the joiner asks the members.

**Test.** `tests/lab/simulator/test_swarm.py::test_a_joiner_does_not_wait_for_updates_from_a_member_that_has_left`
