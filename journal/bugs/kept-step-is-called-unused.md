# After a pull, `commit` said `used=False` of a step that was kept

Subject: Training. Rank 2. Fixed.

**Found by** an independent test, by a model. No release had it.

**How it showed.** Under streaming without a sampler, the step at which a worker had pulled the state again reached the group's weights. A program that went by `used` would have trained that batch twice.

**Cause.** `commit` took every reload for the loss of the step, although [a pull now keeps the work](pull-drops-unsent-work.md).

**Fix.** Only a reload that drops the work makes `used` false.

**Test.** `tests/torch/schemes/test_work_through_a_pull.py::test_each_of_its_steps_reaches_each_weight_once`
