# A leader that could not pull kept every audit from deciding

Subject: Group. Rank 3. Fixed.

**Found by.** The simulator's seed 1500017977, at 22d16f27.

**How it showed.** The group trained on, but its leader was never repaired, and no worker could join.

**Cause.** Of the two proven members, the leader had fallen behind and the other had found its own state changed. That one vouches for no pull, and waits to be outvoted. No audit was final without the leader's root, so it never was, and no newcomer was proven. A member under repair resigned only if steps had stopped for it.

**Fix.** It also resigns once five audited steps have passed with no result.

**Tests.** `tests/lab/simulator/test_ended_waits.py::test_a_leader_that_cannot_pull_does_not_keep_the_audits_from_deciding`
