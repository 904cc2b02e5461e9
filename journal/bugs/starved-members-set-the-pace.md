# Short stops that wander over the machines cost a quarter of the syncs' pace

Subject: Group. Rank 3. Open.

**Found by** an independent test, by a model, on real processes.

**How it showed.** Two of sixteen streaming workers at a time stopped for 0.8 s of every second, in bursts of 4 s. The syncs carried 0.27 to 0.38 of the training, and 0.81 to 0.93 if the bursts stayed on three machines. Nothing was lost.

**Cause.** The leader gave up on a member about as late as waiting would have ended. That voided all open sums, and so did the member's return. Rests outlasted the bursts, so recovered members filled the third that may rest.

**Mended in part.** [Short stops are now waited out](../waiting-out-stops.md), which doubles the pace. Each step still waits for the members that are stopping, and a machine that keeps stopping costs a lag of 17 steps, where it cost 13.

**Tests.** Both of `tests/known/test_pacing.py`, and for what is mended `tests/lab/simulator/test_short_stops.py`.
