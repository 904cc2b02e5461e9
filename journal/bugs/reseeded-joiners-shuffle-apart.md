# Reseeding the joiners made workers disagree on the data

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** Three workers with one seed shuffled their list of samples as each epoch began. 74 of 120 samples were not used
once an epoch, with no fault. 028297a used each once.

**Cause.** To give each worker its own noise, a joiner's global generators were seeded anew for good.

**Fix.** They are a worker's own only from the loading of a step's batches until its commit, and are then put back. The founder of
a larger group does the same, so that its dropout does not move the program's stream either.

**Options that lost.** To reseed only PyTorch's generator leaves numpy's noise equal, and still parts a `random_split`.

**Cost.** The generators are saved, seeded and put back at each step.

**Test.**
`tests/torch/integrations/test_together.py::test_workers_with_one_seed_draw_their_own_noise_and_agree_between_epochs`
