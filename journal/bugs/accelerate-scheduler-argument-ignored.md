# Under Accelerate, the argument of `scheduler.step` was dropped

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** With `scheduler.step(epoch + i / iters)`, a cosine of three epochs restarted every three steps, in silence.
So it did with 028297a.

**Cause.** The group moves a scheduler by one in each step, and only the loop's calls were counted.

**Fix.** An argument must be the group's step, or one more than the last. Any other raises `ConfigError`, since a joiner could not
replay it. To refuse every argument lost, since a plain count of steps was right.

**Cost.** None.

**Test.**
`tests/torch/integrations/test_accelerate_alone.py::test_an_accelerate_loop_that_the_group_cannot_follow` and
`test_a_scheduler_may_be_given_the_number_of_its_step`
