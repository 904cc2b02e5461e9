# A changed worker whose only donor left waited for good

Subject: States. Rank 3. Fixed.

**Found by** a model, in a test in which both workers of a plain `DiLoCo` pair moved a frozen Parameter without declaring it. It showed in 4 of 16 runs with random delays.

**How it showed.** One worker found its state changed, and began a repair from the other. That one then left, or stopped for a change of its own. The first logged "No member holds the state", and stayed in `commit` with no limit. No wrong state was trained on.

**Cause.** `Joining._await_donor` waited for a standby or a dropped worker, whether or not one existed.

**Fix.** The leader knows who might still bring the state, and its stall says when nobody can. It waits 10 s in any case, 60 s for a silent dropped worker, and without limit for a standby that has not ended or a copy that is heard.
Its worker then raises `NotReproducible`, with a rescue file that is marked as damaged. If several wait, each stops in turn as it comes to lead.

**Not chosen.** A deadline alone would end a run whose only sound copy is a paused standby. The log's list of dropped workers is not enough either, since it keeps the dead for a week.
The first draft stopped as after a dispute, which wrote the changed state to a file with no mark.

**Cost.** A standby whose machine has died in silence still keeps such a worker waiting, since it looks like a paused one.

**Test.** `tests/lab/simulator/test_lost_donors.py`
