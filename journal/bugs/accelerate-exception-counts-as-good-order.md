# Under Accelerate, one sample that raised ended every worker

Subject: Training. Rank 1. Fixed.

**Found by** an independent test of a new fix, by a model. `epochs` closes the worker from a
generator, which sees only `GeneratorExit`. The cause and the fix are [those of an
exit](exit-on-a-batch-counts-as-good-order.md).

**Test.**
`tests/torch/data/test_bad_data.py::test_only_a_worker_with_no_batch_in_hand_leaves_in_good_order[False-in_a_generator]`
