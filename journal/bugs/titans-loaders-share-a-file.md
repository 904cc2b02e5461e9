# torchtitan's loader processes read the wrong tokens

Subject: Connectors. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** With datatrove's shards and `num_workers=2`, 92 of 801 samples held other tokens than the file, with no warning.

**Cause.** The connector read sample 0 to check its shape. The data set then kept its file open, and the processes that were forked later shared that file's
offset.

**Fix.** If the training reads in other processes, the check reads in a short-lived one, which serves all sources. It also names a sample that is neither tokens
nor a pair. Nothing else in the package reads a data set outside a `DataLoader`.

**Cost.** One more process at the start, which took 0.1 s with a fork.

**Test.** `tests/torch/connectors/test_starts.py::test_torchtitans_loaders_each_open_the_data_set_and_its_first_step_needs_no_shim`.
