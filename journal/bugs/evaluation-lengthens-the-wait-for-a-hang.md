# After one long evaluation, a hung trainer stopped the group for 45 s

Subject: Group. Rank 3. Fixed.

**Found by** an independent test, by a model. All workers took one step of 25 s among steps of 0.2 s, and one hung ten steps later.

**Cause.** The deadline was three times the trainer's longest step, which faded by 5% a step.

**Fix.** A long step is remembered only if the trainer took half as long again as the group. The median of its last five steps counts
too, or a slow founder would pass for hung when quick workers join.

**Test.** `tests/lab/simulator/test_stalls.py::test_a_long_step_that_everybody_took_does_not_lengthen_the_wait_for_a_hang`
