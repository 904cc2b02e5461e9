# A share with no label counted by its samples

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** The step was half of plain `Trainer`'s.

**Cause.** 0 tokens was taken for no count.

**Fix.** None is no count, and 0 gives no weight.

**Cost.** None.

**Test.** `tests/torch/integrations/test_trainer_alone.py::test_a_share_without_a_label_has_no_weight`
