# Three Accelerate loops that 028297a trained rightly were refused

Subject: Connectors. Rank 3. Fixed.

**Found by.** A review of the new refusals against 028297a, by a model.

**How it showed.** These raised `ConfigError`: a loop that stops by a `break` out of the inner loop and trains in no later
epoch, a constant schedule that is stepped after each epoch, and `clip_grad_value_` on a lone worker.

**Cause.** Each was refused on sight, and not where the result would differ.

**Fix.** After a `break` the worker leaves, the remaining epochs are still counted out, and only a `backward` in one of them
raises. A scheduler may make up steps that it had left out while no rate changed. The founder of a `Group` of size 1 may clip by
value, and its joiners are refused. 028297a failed with `StochasticWeightAveraging` and both of Lightning's finders, so they
stay refused.

**Cost.** A loop that skips the rest of its epochs is refused one batch later.

**Test.**
`tests/torch/integrations/test_accelerate_alone.py::test_a_loop_that_trains_no_more_after_a_break_has_stopped`,
`test_a_scheduler_may_be_stepped_after_each_epoch_if_it_changes_no_rate` and `test_an_accelerate_loops_calls`
