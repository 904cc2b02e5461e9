# Master weights still undid every sync in an optimizer that could not be tried

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of training, by a model.

**How it showed.** An inner optimizer kept master weights in its `state`, and also a list of its parameters. After six rounds one worker's model held
none of the other's work, and nothing was logged.

**Cause.** Such copies are found by stepping a copy of the optimizer on tiny parameters. That is not done if it holds the model, and may raise. It was
then taken to have no copies.

**Fix.** Such an optimizer's real state is compared with the weights, when it is handed over and after its first step. All parameters are taken together,
since a bias that begins at zero is close to nothing but its own first step. Refusing it would refuse the many that have no copies.

**Cost.** For those optimizers, the state is read on the host once.

**Test.** `tests/torch/schemes/test_inner.py::test_an_optimizers_own_copy_of_the_weights_follows_each_sync`.
