# Under streaming, `sampler.batch` gave a loop of its own the first batch again and again

Subject: Training. Rank 2. Fixed.

Found by an independent test of the adapter, by a model. `inner_step` was taken for a place in the lease, which no program can know.

By default it is now the batch in hand, under both DiLoCos. A `commit` with no batch and no gradient counts as a rest, as it does within
`batches`. It costs nothing.

Test: `tests/torch/schemes/test_inner.py::test_a_loop_that_loads_its_own_batches_is_given_each_once`.
