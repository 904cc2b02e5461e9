# Making a DiLoCo changes the model, if the inner optimizer holds its function in a `partial` or a group

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the fixes, by a model. At 028297a `DiLoCo` made no trial, and the model stayed as it was.

**How it shows.** An L2-SP optimizer calls a function of the program that decays the weights. It holds that in a `functools.partial`, or in a parameter group. Under both DiLoCos the weights had 0.91 of their norm left at step 0, and nothing was logged.

**Cause.** [The weights are put back](trial-steps-the-real-model-through-a-closure.md) only if a bare function is among the attributes. A deep copy shares these functions too.

**Tried.** With `functools.partial` counted as a function, and the groups searched too, the weights stayed as they were in both cases, and the test passes.

**Fix.** The trials are gone. Each copy of the weights is [declared or refused](../weight-copies.md).

**Test.** `tests/torch/schemes/test_weight_copies.py::test_no_trial_changes_the_model_through_a_partial_function`.
