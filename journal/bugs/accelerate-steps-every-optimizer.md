# One optimizer's step also moved those that the loop did not step

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** A GAN that alternates trained its critic on the generator's loss.

**Cause.** The first `step()` commits every gradient.

**Fix.** The end of the batch raises `ConfigError` if an optimizer had gradients and was not stepped. That one step has
been taken by then. Committing at the last `step()` lost: a `zero_grad()` between two steps would clear what was not yet
sent.

**Cost.** Such a loop must clear the other's gradients before it steps.

**Test.** `tests/torch/integrations/test_accelerate_alone.py::test_an_accelerate_loop_that_the_group_cannot_follow`
