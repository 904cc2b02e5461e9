# Two preemptions on one batch get it given up, in a calm group of three

Subject: Training. Rank 2. Fixed.

Found by a reading of the project's own record, by a model. The group's history is then that of a fatal sample, and the last worker was
spared by giving the batch up. Under DiLoCo it could be a lease's worth: three streaming workers gave up 36 batches.

Such a batch is now [owed](../owed-batches.md), and is dealt when company comes, also after a restore.

Test: `tests/data/test_quarantine.py::test_two_preemptions_in_a_group_of_three_cost_no_sample`
