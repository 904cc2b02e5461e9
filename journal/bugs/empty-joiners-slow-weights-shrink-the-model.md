# An empty joiner's `Lookahead` pulls the group's weights towards zero

Subject: Training. Rank 2. Open.

**Found by** an independent test of the fixes to training, by a model.

**How it shows.** A joiner is made with `to_empty`, and has `Lookahead` around an optimizer that holds the model, and so cannot be tried. With zero
gradients the founder's weights go from 1 to 0.59, and nothing is logged. 028297a does the same.

**Cause.** [The fix for master weights](empty-joiners-masters-wipe-the-model.md) watches only the first step. The slow weights, still zeros, are written in the fifth.

**Not tried.** State that a step leaves unchanged could stay in doubt, at a copy of the weights for each such step. Initializing the model before the
optimizer is made avoids the bug.

**Test.** `tests/torch/test_inner.py::test_slow_weights_of_an_empty_model_do_not_shrink_what_it_loads`, which is expected to fail.
