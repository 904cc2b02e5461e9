# A dead peer delays each of a joiner's updates, so that it is never admitted

Subject: Group. Rank 3. Fixed.

**Found by** a run of fresh seeds, by a model: seed 1200300973.

**How it showed.** A joiner stayed four steps behind for good. It asked a peer that had died silently for each update, and turned to the members 2 s later.

**Cause.** A late peer was set aside only if half of the update's slices had come, since otherwise the shared link may be full. One peer can owe more than half.

**Fix.** It is also set aside if the members owe this learner nothing, which shows that the link is not the cause.

**Test.** `tests/lab/simulator/test_left_behind.py::test_a_joiner_does_not_wait_at_every_update_for_a_peer_that_has_died`
