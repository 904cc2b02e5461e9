# A scheduler that the loop stepped late decayed too early

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** `MultiStepLR([12, 20])`, stepped from the second epoch on, fell at steps 12 and 20 in place of 20 and 28,
in silence.

**Cause.** A repair let a loop leave out a step that changes no rate, but the group still counted it.

**Fix.** Once one has been left out, any change of a rate is refused.

**Cost.** None.

**Test.**
`tests/torch/integrations/test_accelerate_alone.py::test_a_scheduler_that_the_loop_steps_late_is_refused_once_that_matters`
