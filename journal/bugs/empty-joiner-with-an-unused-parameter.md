# An empty joiner's `Lookahead` still shrank the model if a parameter had no gradient

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the fixes to training, by a model.

**How it showed.** In [the case that was mended](empty-joiners-slow-weights-shrink-the-model.md), with one unused parameter, the weights went from 1.0 to 0.67, and nothing was logged.

**Cause.** State counted as a copy once a step had made it equal to all parameters, and `Lookahead` skips one that has no gradient.

**Fix.** It is compared only with the parameters that the step has changed. Choosing those that have a gradient would take a moment of 0 for the copy of a bias of 0. In 453 runs of
pytorch-optimizer's optimizers on an empty model, alone and under `Lookahead`, the fix took no moment for a copy.

**Cost.** One more comparison of the weights in each step that is in doubt, of which there are at most 100.

**Test.** `tests/torch/schemes/test_inner.py::test_slow_weights_of_an_empty_model_do_not_shrink_what_it_loads`
