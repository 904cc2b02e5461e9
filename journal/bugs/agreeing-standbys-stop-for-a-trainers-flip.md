# Sound standbys all stopped after their only trainer's bit had flipped

Subject: States. Rank 3. Fixed.

**Found by** an independent test of [the fix for disputed heirs](run-is-left-to-a-disputed-member.md), by a model. That fix caused it.

**How it showed.** A bit flipped in the only trainer's `apply`, and it died two steps later. Three lagging stable standbys had computed the same right state. Each was left the run in turn, and raised `NotReproducible`. Where it was a standby's bit that had flipped, a sound standby beside it could inherit the run, and the two then stopped in a tie.

**Cause.** A disputed heir stopped by itself, without regard to who agreed with it. And an audit counted only the workers that were still there.

**Fix.** The leader [settles the dispute](../disputed-heirs.md) from the holders' roots. That entry also says why the first attempt, 31026a00, broke two other stories.

**Cost.** A disputed heir may wait up to a minute for a lagging holder before it stops.

**Tests.** `tests/lab/simulator/test_disputed_heirs.py`, and `tests/worker/test_disputed_heirs.py` on real workers.
