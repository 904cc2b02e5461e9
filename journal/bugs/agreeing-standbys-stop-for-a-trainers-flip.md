# Sound standbys all stop after their only trainer's bit has flipped

Subject: States. Rank 3. Open.

**Found by** an independent test of [the fix for disputed heirs](run-is-left-to-a-disputed-member.md), by a model. That fix caused it.

**How it showed.** A bit flipped in the only trainer's `apply`, and it died two steps later. Three lagging stable standbys had computed the same right state. Each was left the run in turn, and raised `NotReproducible`.

**Cause.** A disputed heir never asked whether anybody agreed with it, and the leader chose the heir without regard to disputes.

Each leaves a rescue file. 22d16f27 went on, but it also went on from a standby's own flip, which is worse.

**Tried, and undone.** In 31026a00 the heir asked the others for their roots, and an equal one ended the dispute. The test below passed, but a flipped heir beside a sound standby stopped the group, and a story of the sole proven member failed.

**Test.** `tests/lab/simulator/test_disputed_heirs.py::test_two_standbys_that_agree_keep_the_run_against_a_trainers_flip`
