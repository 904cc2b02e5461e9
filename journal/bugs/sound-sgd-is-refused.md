# A sound hand-written optimizer can be refused in mid-run as undoing the syncs

Subject: Training. Rank 3. Open.

**Found by** an independent test of a new fix, by a model.

**How it shows.** Two DiLoCo workers fit a linear model to unlike data with their own SGD, at a rate of 0.4. Both raise `UnsupportedValue`. PyTorch's own optimizers are not watched.

**Cause.** [The watch for hidden state](own-ftrl-undoes-every-sync.md) cannot tell it from a gradient that takes back two thirds of a sync in one step. That fix stays, since the bug before it was a silent wrong answer.

**Left to try.** Do not judge an optimizer that has no state, and leave out what the gradient explains.

**Test.** `tests/known/test_stages_and_optimizers.py::test_a_gradient_that_points_back_to_a_workers_own_optimum_is_no_hidden_state`
