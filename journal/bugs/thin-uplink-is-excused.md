# A thin uplink could fail to learn that it was thin

Subject: Group. Rank 4. Fixed.

**Found by** the table of faults, by a model, in the simulator, in code that was never released.

**How it showed.** Each trial of such a member held a step for 8 s. The highest lag was 30 steps, where it had been 14, and 3% of its offers counted, where 17% had.

**Cause.** A step that began without the member excused its offers for all earlier syncs too. That news could come before the worker had applied the step that it had really missed.

**Fix.** The news names its own slots, and excuses only an offer's age, never its measured time. The lag is then 15, and 23% count. It costs nothing.

**Test.** `tests/outer/test_uplink.py::test_only_the_step_that_began_without_it_excuses_an_offer_that_has_not_left`
