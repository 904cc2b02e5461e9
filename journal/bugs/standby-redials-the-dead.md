# A standby uses a whole core while every other member is dead

Subject: Group. Rank 4. Open.

**Found by** a model, in processes that a test had left behind. 81ce9419 has it too.

**How it shows.** Every trainer is killed at once, and their machines refuse connections. The standby's sidecar takes 95% of a core while it waits for `swarmfill recover`. In the simulator it chooses a source over 1,000 times a second.

**Cause.** `Follower.poll_as_learner` gives up a source that it cannot reach, and picks the next in the same turn. The heartbeat to that one is refused at once, which starts another turn.

**Tried.** Nothing yet. A learner should keep its source for one heartbeat if no other is reachable.

**Test.** `tests/known/test_redials.py`
