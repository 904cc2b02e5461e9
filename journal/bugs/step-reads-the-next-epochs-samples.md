# An epoch's last step read the next epoch's samples too early

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent reading of the connectors, by a model. Another model reproduced it.

**How it showed.** A loop gave its data set other samples in each epoch. With two workers and three batches, one batch of the first epoch was trained on twice, and one of the second never.

**Cause.** The sampler filled an epoch's last step with the next epoch's indices, before the loop had begun that epoch.

**Fix.** Under the three tools, no fresh batch of an epoch is dealt until the one before is complete. The only worker that is present takes a hung worker's batch after 1,024 steps, or the epoch could not end.

**Cost.** Some workers have no batch in an epoch's last step, so a run takes up to one more step for each epoch. A batch that is held back after deaths now delays the next epoch. A Lightning worker that sits out does not save by step for the step before, though the others do.

**Test.** `tests/torch/integrations/test_together.py::test_no_sample_is_read_before_the_loop_has_begun_its_epoch` and `tests/torch/integrations/test_together.py::test_a_pair_goes_on_into_the_next_epoch_while_one_trainer_hangs`
