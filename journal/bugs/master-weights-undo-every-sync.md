# An inner optimizer's master weights undid every sync

Subject: Training. Rank 1. Fixed.

Found by an independent test of the adapter, by a model. With float32 masters in the optimizer's state, each step wrote the stale master
over the group's result, so the workers trained apart. Nothing was logged.

Both DiLoCos wrote only the parameters. The first fix tried a third party's optimizer on tiny parameters, and took each
tensor of its state that resembles the weights for a copy. Every write to the model moves those by the same amount. A second trial moves the
weights and the copies, and an optimizer that still pulls back is refused, as is one that holds a copy outside its state.

Setting the copy to the weights would be right for a master, but would wipe the distance that Lookahead or a schedule-free optimizer keeps.
Looking for copies in the real state would take a momentum for one whenever the gradient is near the weights. A hook for the program to call
would leave the default wrong.

Costs: three short trials as the adapter is built. An optimizer that cannot run on tiny parameters, or that holds the model itself, is
[judged by its real state](untried-optimizer-undoes-syncs.md). No fused GPU optimizer has been tried.

Test: `tests/torch/schemes/test_inner.py::test_an_optimizers_own_copy_of_the_weights_follows_each_sync`, and the three after it.

The trials have since been replaced by [declarations](../weight-copies.md).
