# A joiner trained on alone after the others had stopped early

Subject: Connectors. Rank 2. Fixed.

**Found by.** An earlier test of the connectors, by a model.

**How it showed.** It also wrote later checkpoints.

**Cause.** The count of the patience was each worker's own.

**Fix.** It is in the group's tally, for `Trainer` and Lightning. See [tools-decisions.md](../tools-decisions.md).

**Cost.** A small note after each evaluation.

**Test.** `tests/torch/integrations/test_together.py::test_a_joiner_knows_the_best_checkpoint_and_stops_with_the_others`
