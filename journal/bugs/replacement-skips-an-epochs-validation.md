# A Lightning replacement did not validate its first epoch, and died for lack of a metric

Subject: Connectors. Rank 3. Fixed.

**Found by.** An independent test of the fixes, by a model. [The first fix](joiner-has-no-metric-to-stop-by.md) had guessed another cause.

**How it showed.** With workers killed in the middle of a step, 4 of 80 replacements still died with "Early stopping conditioned on
metric v which is not available". None of 120 did where the others had left in good order.

**Cause.** An epoch waits for a dead worker's batch while the next one's are used. A joiner then counted more than a whole epoch's
samples, and took that epoch's validation for done.

**Fix.** Its first place is held within the epoch, as its later ones were. None of 80 died then.

**Cost.** None.

**Test.**
`tests/torch/integrations/test_lightning_alone.py::test_a_worker_that_begins_while_an_epoch_waits_for_a_batch_validates_its_end`
