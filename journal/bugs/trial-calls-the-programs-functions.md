# The trials of an inner optimizer call the program's functions

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the latest fixes, by a model. At 028297a `DiLoCo` made no trial.

**How it shows.** A third party's optimizer calls a function of the program in its step, or names a global. Making either DiLoCo calls it up to thousands of times. What it changes stays changed, and nothing is logged: a counter, a scheduler,
parameters that are not the optimizer's, or a model that the step names as a global.

**Cause.** Python cannot copy what a function reaches.

**Tried.** [The optimizer's own weights are put back](trial-steps-the-real-model-through-a-closure.md), if it holds the function. A dispatch mode that left out writes covered no more. Without trials, master weights and references cannot be told apart.

**Fix.** The trials are gone. Each copy of the weights is [declared or refused](../weight-copies.md).

**Test.** `tests/torch/schemes/test_weight_copies.py::test_no_trial_of_an_inner_optimizer_calls_the_program`.
