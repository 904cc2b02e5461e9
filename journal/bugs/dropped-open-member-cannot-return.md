# The only open member cannot come back once hidden members have evicted it

Subject: Group. Rank 3. Fixed.

**Found by** a table of second faults during a hang, in the simulator, by a model. The only open member's trainer hangs, and then its
whole host is paused for 6 s. The hidden members of one lab, which vote meanwhile, evict it and train on. It never gets back in, nor
does anybody else from outside the lab. At bd4d5ae the hang alone had that end.

**Cause.** A dropped worker is verified only by a juror that it dials, although the hidden jurors call it and feed it every update.

**Tried and undone.** At fb2b2b0 a hidden proposer took the last open member's seat as soon as it was silent, but evicted it only after
30 s, unless it was known to be dead. The case above then passed, on real hosts too. Of 240 random stories of a hang and one or two more
faults, 33 more ended whole with this and the fixes beside it, and none ended worse. But the log outlasted every pause in those stories.
With updates of 4 MB, the member woke too far behind to replay, never came back, and in 4 of 15 runs
[stopped the run for good](woken-open-member-takes-the-vote-and-dies.md). With 500 KB it
[held the lab up for 10.5 s](lab-waits-for-the-woken-members-replay.md). In a pair an audit also waited for it, which cost one gap of 19 s.

**Also tried.** Leaving it the only vote prevents this, but [its death then stops the run](hung-open-member-keeps-the-only-vote.md), which is
worse.

**Fix.** A worker that can dial no witness now counts as verified once an audit, or a turn of spots, has matched its state since it was dropped. Those come over the links that the hidden members open.
One that is too far behind to replay [has them call back](open-member-too-far-behind-cannot-return.md).

**Test.** `tests/lab/simulator/test_nat.py::test_the_only_open_member_comes_back_after_a_lab_has_evicted_it`
