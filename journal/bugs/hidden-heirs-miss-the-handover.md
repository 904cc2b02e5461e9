# Hidden heirs with full downlinks did not get the votes within a short notice

Subject: Group. Rank 3. Fixed.

**Found by** a model, in the simulator, while it fixed [the same for open heirs](leavers-killed-before-slow-heirs-hear.md).

**How it showed.** The only voter left while an update crossed to heirs behind NAT, and was killed before that ended. No confirmed step was
lost, but the run needed `recover`.

**Cause.** The roll call and the record that hands the vote over overtake the update on a new connection, and they accept none.

**Fix.** A hidden member whose heartbeats go unanswered behind a payload dials its sender, and gets both in return. In the simulator the
votes now pass in 1.9 s.

**Cost.** Two handshakes a second for each such member, while a payload takes over 0.7 s to reach it.

**Tests.** `tests/lab/simulator/test_slow_heirs.py::test_hidden_heirs_get_the_votes_within_the_notice` and
`tests/group/test_links.py::test_a_member_that_cannot_be_dialled_gets_its_aside_in_answer_to_its_own`.
