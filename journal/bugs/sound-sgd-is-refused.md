# A sound hand-written optimizer can be refused in mid-run as undoing the syncs

Subject: Training. Rank 3. Fixed.

**Found by** an independent test of a new fix, by a model.

**How it shows.** Two DiLoCo workers fit a linear model to unlike data with their own SGD, at a rate of 0.4. Both raise `UnsupportedValue`. PyTorch's own optimizers are not watched.

**Cause.** [The watch for hidden state](own-ftrl-undoes-every-sync.md) cannot tell it from a gradient that takes back two thirds of a sync in one step.

**Fix.** Before a refusal, the watch makes a trial. After two undone syncs, it takes the gradient from the one value that the third has shifted most, passing over values that rest at a bound.
If that value goes back all the same, the optimizer is refused. If only the others do, that parameter is never judged again. A step that overshoots now counts as undoing too, which FTRL's did unseen.

Not judging an optimizer with no state would have left every sound one that has some. Leaving out what the gradient explains would excuse FTRL on just the unlike data where it does harm.

**Cost.** One value of a suspected parameter loses one step's gradient. An optimizer whose full preconditioner moves that value back by the others' gradients alone could still be refused. None was tried.

**Tests.** In `tests/torch/schemes/test_hidden_state.py`, `test_a_gradient_that_points_back_to_a_workers_own_optimum_is_no_hidden_state` and `test_nor_is_a_bound_that_the_optimizer_keeps`.
