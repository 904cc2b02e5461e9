# Under Accelerate, a change of `gradient_accumulation_steps` was ignored

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** A loop raised it from 1 to 4 after an epoch, and trained on with 1 in silence. So it did with 028297a.

**Cause.** It is read once, since the sampler's batch size follows from it.

**Fix.** `backward` raises `ConfigError`, unless the number is the planned one, or that of a short step's batches.

**Cost.** None.

**Test.** `tests/torch/integrations/test_accelerate_alone.py::test_an_accelerate_loop_that_the_group_cannot_follow`
