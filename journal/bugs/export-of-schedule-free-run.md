# A schedule-free run was exported at its training point

Subject: Connectors. Rank 1. Fixed.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** The export was not the model that had been evaluated.

**Cause.** The replicated parameters stay at that point, and `export` did not know of the optimizer.

**Fix.** It computes what `eval()` does from the saved state, for the optimizers of `schedulefree` and
`pytorch_optimizer`. A wrapper's momentum is in no state dict, so the founder notes it. A wrapper's checkpoint of
028297a lacks that number, so it gives the training point, with a warning that names the way to the other.

**Cost.** None.

**Test.** `tests/torch/test_export.py::test_a_schedule_free_run_gives_the_weights_of_its_eval`
