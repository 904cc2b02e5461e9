# Making a DiLoCo changed the model, if the inner optimizer called a function that wrote to it

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the latest fixes, by a model. 028297a did not do it.

**How it showed.** An L2-SP optimizer called a function of the program that decayed the model's head. At step 0 the head had 0.065 of its norm left, or 0.91 if the optimizer did not hold the model. Nothing was logged.

**Cause.** A deep copy shares functions, so each of a trial's hundreds of steps called the real one.

**Fix.** If a third party's optimizer holds a function, its weights are copied to the host before the trials and put back after them. A dispatch mode that left out writes to them also passed, but took 44 lines and a private class of PyTorch.
Not trying such an optimizer would move its reference.

**Cost.** Host memory for the weights while the DiLoCo is made, for such an optimizer only. [Other effects of the function](trial-calls-the-programs-functions.md) remain.

**Test.** `tests/torch/schemes/test_inner.py::test_no_trial_of_an_inner_optimizer_changes_the_model`
