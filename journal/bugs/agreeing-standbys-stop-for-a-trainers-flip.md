# Sound standbys all stopped after their only trainer's bit had flipped

Subject: States. Rank 3. Fixed.

**Found by** an independent test of [the fix for disputed heirs](run-is-left-to-a-disputed-member.md), by a model. That fix caused it.

**How it showed.** A bit flipped in the only trainer's `apply`, and it died two steps later. Three lagging stable standbys had computed the same right state. Each was left the run in turn, and raised `NotReproducible`.

**Cause.** A disputed heir never asked whether anybody agreed with it, and the leader chose the heir without regard to disputes.

**Fix.** The heir asks every worker whose copy an audit has matched for its root. Separate flips do not agree, so an equal root ends the dispute. The leader prefers a proven member whose copy is not disputed.
A disputed heir's word counts for no pull, though its copy is published for a moment after each update that it replays.

**Cost.** A heir with no such second stops 5 s and three hashes later than before. A standby that is further behind than that is not heard. Joins and steps are unchanged.

**Tests.** The last three in `tests/lab/simulator/test_disputed_heirs.py`
