# A joiner made with `to_empty` wiped the group's weights through its optimizer's copies

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the fixes to training, by a model.

**How it showed.** The optimizer made master weights when it was built, and could not be tried. With no gradient, the group's weights went from 1 to -0.02.

**Cause.** Copies of an empty model resemble nothing, so the join did not fill them, and the first step wrote them to the model.

**Fix.** State that equals the empty weights is in doubt. If the first step shows it to be a copy, the weights are put back, the optimizer is reset, and
the step is taken again. Filling it at the join lost, since a moment that starts from zeros looks the same.

**Cost.** For such an optimizer, one copy of the weights on the host during its first step. The test's case of finite garbage passed before too.

**Test.** `tests/torch/schemes/test_inner.py::test_copies_of_an_empty_model_do_not_wipe_what_it_loads`.
