# A second `fit` after a reset of the epochs trained nothing

Subject: Connectors. Rank 1. Fixed.

**Found by.** An independent test of the clients and connectors, by a model. 028297a did not have it.

**How it showed.** After `trainer.fit_loop.epoch_progress.reset()`, as for active learning, `fit` returned normally after 0 of 48 batches.

**Cause.** [A second `fit` goes on from the group's counts](lightning-second-fit-starts-again.md), whose epochs were all used.

**Fix.** If the program has changed Lightning's count of epochs since the last training, the data begins at that epoch. The steps count on.

**Options that lost.** To compare Lightning's count with the group's would take a worker that was held up over the last epochs for a reset.

**Cost.** None.

**Test.** `tests/torch/integrations/test_lightning_alone.py::test_a_second_fit_begins_at_the_epoch_that_the_program_has_set`
