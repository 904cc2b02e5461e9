# Trainer's filler broke a custom loss and the ranks' collectives

Subject: Connectors. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** At an epoch's short batch, a `compute_loss_func` that divides by `num_items_in_batch` ended each worker in turn. After an evaluation, the
ranks of a model with experts and activation checkpointing ran different collectives, and gloo aborted.

**Cause.** A rank with fewer microbatches filled up by calling `compute_loss` itself. That left out the count, `model.train()`, the flag for the last
microbatch, and the program's `training_step`.

**Fix.** The filler goes through `training_step` and the callbacks like any other microbatch, and only its backward pass is multiplied by zero. A model that was
sharded as it was loaded now defers its reduction as under the tool.

**Test.** `tests/torch/connectors/test_short_batches.py::test_a_filler_takes_the_path_of_the_other_ranks_microbatch`.
