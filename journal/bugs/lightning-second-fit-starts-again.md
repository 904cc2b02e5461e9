# A second `fit` started again at epoch 0

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** It trained four more epochs where Lightning trains one.

**Cause.** Only a checkpoint carried the counts over.

**Fix.** A trainer that has taken steps goes on from the group's last counts, with the new schedulers that Lightning
makes.

**Cost.** None.

**Test.** `tests/torch/integrations/test_lightning_alone.py::test_a_second_fit_trains_on`
