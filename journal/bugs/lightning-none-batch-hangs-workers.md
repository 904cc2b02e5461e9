# One batch that was None hung two workers

Subject: Connectors. Rank 3. Fixed.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** They were given it again for ever.

**Cause.** A share ended only in an optimizer step.

**Fix.** Such a batch is taken out of its share, and a share that the loop passes over is committed with what there is.
Accelerate's `continue` is treated alike.

**Cost.** None.

**Test.** `tests/torch/integrations/test_lightning_alone.py::test_a_batch_that_is_none_is_skipped`
