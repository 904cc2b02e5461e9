# The only open member cannot come back once hidden members have evicted it

Subject: Group. Rank 3. Open.

**Found by** a table of second faults during a hang, in the simulator, by a model. The only open member's trainer hangs, and then its
whole host is paused for 6 s. The hidden members of one lab, which vote meanwhile, evict it and train on. It never gets back in, nor
does anybody else from outside the lab. At bd4d5ae the hang alone had that end.

**Cause.** A dropped worker is verified only by a juror that it dials, although the hidden jurors call it and feed it every update.

**Tried.** Leaving it the only vote prevents this, but [its death then stops the run](hung-open-member-keeps-the-only-vote.md), which is
worse. Not tried: to verify it by a verdict, over the links that the hidden members open.

**Test.** `tests/known/test_group.py::test_the_only_open_member_comes_back_after_a_lab_has_evicted_it`
