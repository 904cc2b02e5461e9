# A founder that nobody can dial may vote for a run's first two seconds

Subject: Group. Rank 3. Open.

**Found by** a reading of the fix for hidden newcomers. If the proposer dies just then, and the
other voters cannot reach each other, the run needs `swarmfill recover`.

**Cause.** The founding record seats the founders before any has been tried.

**Tried.** Newcomers now come after older candidates, but founders are all equally new. Waiting for
their trials would delay every run's first step, and leaving the vote with the founder for that long
survives less.

**Test.**
`tests/known/test_group.py::test_the_founder_may_die_before_two_other_founders_are_found_hidden`
