# A loader that keeps a clock in the object that collates is refused

Subject: Connectors. Rank 4. Open.

**Found by.** An independent test of the fixes, by a model. 028297a did not have it.

**How it showed.** Its `__iter__` passed each batch on and added to `module.waited`, and its `collate_fn` was a method of that module. It got `ConfigError` before the run.

**Cause.** [Any change to a plain attribute of that object refuses](loader-changes-outer-state-unseen.md).

**Tried.** Nothing was built. The same comparison catches a counter that changes only later batches, and without it such a run would train on other batches in silence.

**Outcome.** The refusal names the loader and comes before the run, so nothing is lost. The same loader trains once its clock is in another object, and the manual says so.

**Test.** `tests/torch/integrations/test_loaders.py::test_a_loader_that_keeps_a_clock_in_the_object_that_collates_is_refused_before_the_run` and `tests/known/test_connectors.py::test_a_loader_may_keep_a_clock_in_the_object_that_collates`
