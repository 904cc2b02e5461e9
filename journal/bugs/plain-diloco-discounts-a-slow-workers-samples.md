# Plain DiLoCo counted a slow worker's samples for a fraction

Subject: Training. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** With a sampler, each sample of a worker at a tenth of the speed moved the weights by 0.048, against 0.476 for the others'.

**Cause.** An offer was weighed by the sum of its steps' weights, though it grows with its steps too.

**Fix.** Both DiLoCos now share [streaming's rule](streaming-loses-used-samples.md), in `outer/weighing.py`.

**Test.** `tests/torch/schemes/test_diloco.py::test_with_a_sampler_a_slow_workers_samples_count_as_much_as_any`.
