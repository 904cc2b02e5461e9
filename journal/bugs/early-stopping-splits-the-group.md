# With a noisy evaluation, early stopping ended only some workers

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** They returned at steps 40, 40 and 80, with different models.

**Cause.** Workers now draw their own random numbers, so their metrics differed, and each acted on its own at once.
Sharing only the count had been a wrong guess.

**Fix.** A worker whose callback fires sends a note that ends the run for all, in a step that changes nothing. One seed
for evaluations lost, since BatchNorm's statistics differ too. See [tools-decisions.md](../tools-decisions.md).

**Cost.** One more round of the group at an early stop.

**Test.**
`tests/torch/integrations/test_together.py::test_all_stop_early_with_one_model_though_their_evaluations_differ`
