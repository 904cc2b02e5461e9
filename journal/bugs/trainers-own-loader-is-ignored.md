# Trainer ignored a sampler in get_train_dataloader, and other methods of the program's

Subject: Connectors. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** All 40 samples that a `SubsetRandomSampler` held out were trained on. A `WeightedRandomSampler` had no effect, and `get_batch_samples` was
never called.

**Cause.** The connector has its own loop. It checked one method, and took only the data set and the collator from the loader.

**Fix.** The loader that the trainer really makes is examined. Its data set, batch size, shuffling, `drop_last` and processes are followed, and any other order
is refused. `get_batch_samples` is called. A test reads both loops' source, and requires that each method which only the tool's loop reaches is refused when it
is replaced. Those that only write the tool's checkpoints are named in a warning instead, since they cannot change the model, and libraries of trainers replace
them. A negative `max_grad_norm` now turns clipping off, as it does in the tool.

**Test.** `tests/torch/connectors/test_overrides.py`.
