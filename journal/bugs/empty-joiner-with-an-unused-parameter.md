# An empty joiner's `Lookahead` still shrinks the model if a parameter has no gradient

Subject: Training. Rank 2. Open.

**Found by** an independent test of the fixes to training, by a model.

**How it shows.** In [the case that was mended](empty-joiners-slow-weights-shrink-the-model.md), with one unused parameter, the weights go from 1.0 to 0.67, and nothing is logged.

**Cause.** State counts as a copy once a step has made it equal to all parameters, and `Lookahead` skips one that has no gradient.

**Not tried.** Only the parameters that have a gradient could be compared. Initializing the model before the optimizer is made avoids the bug.

**Test.** `tests/known/test_training.py::test_an_empty_models_slow_weights_are_found_beside_an_unused_parameter`, which is expected to fail.
