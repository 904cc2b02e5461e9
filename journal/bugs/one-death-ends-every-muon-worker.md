# One death ended every worker that used torchtitan's DistMuon

Subject: Connectors. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** After one of three workers was killed, both others raised that a gradient was missing. So did the first step after a restore.

**Cause.** A batch that is dealt again has no gradient in the parts that it has reached already. PyTorch's optimizers pass over such a parameter, and `DistMuon`
refuses.

**Fix.** An optimizer that is not of a library known to pass over such a parameter gets zeros there. Its momentum and its decay would still move those values, so
they and their state are put back after the step. A first fix knew only `DistMuon`, by its name, but a program's own optimizer failed alike. The known libraries are
left as they were, since the copy could exhaust a device on which they work today.

**Cost.** In such a step, a copy of those weights and their state on the device, when the activations have been freed.

**Test.** `tests/torch/connectors/test_short_batches.py::test_muon_leaves_alone_the_parts_that_a_batch_has_reached_already` and `tests/torch/schemes/test_kept_still.py`.
