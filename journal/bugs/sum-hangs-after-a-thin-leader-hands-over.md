# A sum hung for two minutes after a leader with a thin uplink had handed over

Subject: Group. Rank 3. Fixed.

**Found by** an independent test, by a model, on real processes.

**How it showed.** Five trainers streamed, and the leader's uplink carried 15% of its offers for 9 s. It handed over in the middle of a step. In two runs of three, no step came for about two minutes, on idle links. Nothing was lost.

**Cause.** The old leader rested, and so closed its deposit streams. But it was a contributor of its own last plan, and the new leader counted on all of those. No deadline cuts a member that rests, so only the search for stalls was left.
That saw false progress. The streams had closed inside a block, which was counted only while a stream was open or opening. So each owner's count fell and rose with each dial, every 2 s, until the owners dropped their docks after 120 s.

**Fix.** The leader counts on nobody who rests, and an edge's count of received bytes never falls. Either ends the hang. In the simulator, which has no partial blocks, the longest step fell from 10 to 12 s to under 2 s.

**Tests.** `tests/lab/simulator/test_steps_end.py::test_nobody_waits_for_the_deposits_of_a_leader_that_has_handed_over_to_rest`, and `tests/group/test_step_streams.py`.
