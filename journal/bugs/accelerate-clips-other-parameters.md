# Clipping some parameters clipped all of them

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** A second model all but stopped learning.

**Cause.** Only the norm and its type were compared.

**Fix.** `clip_grad_norm_` raises unless it is given every trained parameter that has a gradient. `clip_grad_value_`,
which acted on each worker's gradient and not on the mean, raises too.

**Cost.** Loops that clip by value are refused.

**Test.** `tests/torch/integrations/test_accelerate_alone.py::test_an_accelerate_loop_that_the_group_cannot_follow`
