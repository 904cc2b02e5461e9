# An inner optimizer's statistics were refused as copies of the weights

Subject: Training. Rank 2. Fixed.

**Found by** an independent test, by a model. 3bb0b7c did not have it.

**How it showed.** Classical momentum was refused at its first step if any bias began at 0. An average that began at 0 was refused when it neared the weights, which ends every worker in the middle of a run. AdaSmooth on zeros, Kron on an identity, and any subclass of ASGD were refused too.

**Fix.** [A look counts](../weight-copies.md) only while it can tell something, and the table has three more entries.

**Test.** In `tests/torch/schemes/test_weight_copies.py`: `test_the_first_update_of_weights_that_began_at_zero_is_no_copy`, `test_an_average_that_nears_the_weights_late_does_not_end_the_run` and `test_a_known_optimizers_statistics_are_no_copies_whatever_the_weights_began_as`.
