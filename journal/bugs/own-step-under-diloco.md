# Under both DiLoCos, an `optimizer.step()` in the loop stepped twice

Subject: Training. Rank 2. Fixed.

Found by an independent test of the adapter, by a model. Only `Replica` refused it.

The inner optimizers now have the same hook for the worker's life, on every rank. Cost: a program that stepped twice now gets
`NotReproducible`, as the manual said it would.

Test: `tests/torch/schemes/test_inner.py::test_a_step_in_the_loop_is_refused`.
