# Under `Replica`, the last member's note used a step that no scheduler or hook saw

Subject: Training. Rank 2. Fixed.

Found by an independent test of the fixes, by a model. [That note](fatal-sample-takes-the-standby.md) caused it, since its step
advanced only the sampler.

It is now an ordinary skipped step, in which the schedulers and `after_step` run. Cost: it is logged as skipped, and a loss scale backs off
once.

Test: `tests/torch/schemes/test_inner.py::test_a_standby_learns_which_batch_ended_the_last_member`.
