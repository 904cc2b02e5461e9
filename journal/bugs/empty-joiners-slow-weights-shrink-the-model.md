# An empty joiner's `Lookahead` pulled the group's weights towards zero

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the fixes to training, by a model.

**How it shows.** A joiner is made with `to_empty`, and has `Lookahead` around an optimizer that holds the model, and so cannot be tried. With zero
gradients the founder's weights go from 1 to 0.59, and nothing is logged. 028297a does the same.

**Cause.** [The fix for master weights](empty-joiners-masters-wipe-the-model.md) watched only the first step. The slow weights, still zeros, are written in the fifth.

**Fix.** State whose values a step leaves unchanged stays in doubt. The step that writes it to the weights is taken back, and taken again by a fresh
optimizer. A moment changes with the first gradient, and is then no longer watched.

**Cost.** For such an optimizer, a copy of the weights on the host in each step until then. State that is never written would cost that for ever, so the doubt
ends after 100 steps. Slow weights that wait for longer are not caught. The test's cases of NaN passed before too.

**Test.** `tests/torch/schemes/test_inner.py::test_slow_weights_of_an_empty_model_do_not_shrink_what_it_loads`.
