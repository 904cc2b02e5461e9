# The only open member cannot come back once hidden members have evicted it

Subject: Group. Rank 3. Open.

**Found by** a table of second faults during a hang, in the simulator, by a model. The only open member's trainer hangs, and then its
whole host is paused for 6 s. The hidden members of one lab, which vote meanwhile, evict it and train on. It never gets back in, nor
does anybody else from outside the lab. At bd4d5ae the hang alone had that end.

**Cause.** A dropped worker is verified only by a juror that it dials, although the hidden jurors call it and feed it every update.

**Partly fixed.** A hidden proposer takes the last open member's seat as soon as it is silent, but evicts it only after 30 s, unless it
is known to be dead. So the case above passes, on real hosts too. Of 240 random stories of a hang and one or two more faults, 33 more
ended whole with this and the fixes beside it, and none ended worse. A longer absence still locks it out. The cost is that a silently dead
one keeps its rank for those 30 s, and in a pair an audit waits for it, which cost one gap of 19 s.
The test is `tests/simulator/test_nat.py::test_the_only_open_member_comes_back_after_a_hang_and_a_pause`.

**Tried.** Leaving it the only vote prevents this, but [its death then stops the run](hung-open-member-keeps-the-only-vote.md), which is
worse. Not tried: to verify it by a verdict, over the links that the hidden members open.

**Test.** `tests/known/test_group.py::test_the_only_open_member_comes_back_after_a_lab_has_evicted_it`
