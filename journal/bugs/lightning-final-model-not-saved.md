# With val_check_interval, Lightning never validated or saved the end of the run

Subject: Connectors. Rank 1. Fixed.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** Three workers validated four times and not six, and the newest checkpoint was eight steps old.

**Cause.** Lightning validates at multiples of a number of batches, and an epoch into which a step has spilled is
shorter than planned.

**Fix.** `Validation` counts by the samples used, notices a multiple that was passed, and tells Lightning whether one is
due. Always validating at an epoch's end lost, since a lone worker would then differ from Lightning.

**Cost.** None.

**Test.**
`tests/torch/integrations/test_together.py::test_lightning_validates_the_end_of_an_epoch_that_is_shorter_than_planned`
