# Behind NAT, a misbuilt newcomer that inherits the only vote can train on alone

Subject: States. Rank 2. Open.

**Found by** seed 64011387 of the simulator, one of 9,500 fresh ones. It fails at 81ce9419 too, and has not been tried on real processes.

**How it shows.** The founder leaves, and gives the only vote to a newcomer behind NAT whose `apply` is wrong. The one sound member is behind another NAT, and cannot reach it. The newcomer trains on alone.
When the ports are opened its state wins, although that member and two joiners hold the right one of an earlier step. The sound member writes a rescue file.

**Cause,** by the trace alone. The vote went to a member whose `apply` had not been compared, and nobody who could contradict it was heard before it went on. No fix has been tried.

**Test.** `tests/known/test_group.py::test_a_misbuilt_newcomer_that_inherits_the_only_vote_does_not_win`
