# `train_loss` was too low on a worker that had missed steps

Subject: Connectors. Rank 2. Fixed.

**Found by.** An earlier test of the connectors, by a model.

**How it showed.** It was below a loss that never changed.

**Cause.** The worker's own sum was divided by the group's steps.

**Fix.** It is the mean of the group's losses.

**Cost.** None.

**Test.** `tests/torch/integrations/test_trainer_alone.py::test_a_step_without_a_batch_is_no_part_of_the_loss`
