# A leader that lacked descriptors made each step take 9 s

Subject: Group. Rank 3. Fixed.

**Found by** an independent test, by a model. A worker joined while the leader's sidecar had no descriptor to spare.

**Cause.** Its open links carried heartbeats, so it stayed the leader. A sum that stood still was then routed through that very member.

**Fix.** A sidecar tries for a descriptor at each tick, and its heartbeats say for 30 s that it got none. Such a voter leads only if all
are short. The same case now makes 2.7 steps a second, as before the shortage.

**What lost.** Falling silent, as a paused worker does, would stop a group whose workers are all short, although their links work.

**Test.** `tests/lab/simulator/test_seats.py::test_a_leader_that_is_short_of_descriptors_hands_the_lead_to_one_that_is_not`
