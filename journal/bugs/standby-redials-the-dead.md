# A standby uses a whole core while every other member is dead

Subject: Group. Rank 4. Fixed.

**Found by** a model, in processes that a test had left behind. 81ce9419 has it too.

**How it showed.** Every trainer is killed at once, and their machines refuse connections. The standby's sidecar took 95% of a core while it waited for `swarmfill recover`. In the simulator it chose a source over 1,000 times a second.

**Cause.** `Follower.poll_as_learner` gives up a source that it cannot reach, and picks the next in the same turn. The heartbeat to that one is refused at once, which starts another turn.

**Fix.** Once every source has failed in turn, a learner that has a view goes round them once a second at most. On real processes its share of a core fell from 52% to 5%, in one run each.

**Cost.** It may find a member that has come back a second later.

**Test.** `tests/lab/simulator/test_redials.py`
