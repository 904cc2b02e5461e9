# After an error in a step, the run goes on only from its checkpoint or from a half-changed state

Subject: Training. Rank 2. Closed: [the guarantees](../../docs/guarantees.md#what-no-design-can-promise) state it.

**Found by** a model's reading of [the rescue file for that case](error-in-apply-loses-state.md), whose entry admits it.

**How it shows.** The optimizer or `after_step` raises on every worker. Whoever goes on from the rescue file has the failed step's update count twice, in whole or in part. Whoever does not loses the steps since the last checkpoint.

**Tried.** [Two attempts](error-in-apply-loses-state.md) to prove the state sound failed, and [a copy before each step](half-a-step-cannot-be-saved.md) would take 84 GB at 7B. That entry shows why nothing less can be exact.

**Test.** `tests/torch/test_hook_errors.py::test_the_saved_run_goes_on_as_if_the_hook_had_never_raised`
