# Under Lightning, draws in the hooks after a step differed by worker

Subject: Connectors. Rank 4. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** Three workers with one seed drew different numbers in `on_train_batch_end`. With 028297a they agreed.

**Cause.** The next step's batches are loaded straight after the commit, and that began [its own draws](reseeded-joiners-shuffle-apart.md).

**Fix.** The generators are put back after that loading, until the loop takes the batch.

**Cost.** None.

**Test.**
`tests/torch/integrations/test_together.py::test_lightnings_hooks_after_a_step_draw_from_the_programs_generators`
