# With `drop_last`, one bad sample cost its whole batch

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** 128 samples were never trained on, and `skipped` was 3.

**Cause.** The first fix dropped every short batch. It also took an epoch for complete while a batch no larger than the
dropped end was still out.

**Fix.** The sampler leaves out only the end of an epoch, and progress counts only the rest. Another short batch is
filled with repeats of its samples, and weighs what it did.

**Cost.** The samples of such a batch count unevenly within it.

**Test.**
`tests/torch/integrations/test_accelerate_alone.py::test_drop_last_gives_up_only_the_end_of_an_epoch_and_keeps_batches_full`
