# Two preemptions on one batch get it given up, in a calm group of three

Subject: Training. Rank 2. Open.

Found by a reading of the project's own record, by a model. The group's history is then that of a fatal sample, and the last worker is
spared. Trying the batch there would risk the only copy of the state, and waiting for company would never end the run. So no fix is possible
while that worker is alone: `test_a_sample_that_kills_costs_three_workers_in_all_epochs` plays the same deaths with the opposite truth.
[Later epochs get the batch back](spared-batch-stays-out-for-good.md) once it has company. Under DiLoCo it can be a lease's worth: three streaming workers gave up 36 batches.

Test: `tests/known/test_training.py::test_two_preemptions_in_a_group_of_three_cost_no_sample`, which is expected to fail.
