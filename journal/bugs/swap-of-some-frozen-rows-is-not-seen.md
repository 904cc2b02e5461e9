# A swap of a few frozen rows, or of weights on a GPU, can reach a checkpoint

Subject: States. Rank 2. Open.

**Found by.** A model, as what [an earlier fix](swap-of-some-rows-is-checkpointed.md) leaves.

**How it shows.** Against the manual, every worker puts other values into such weights through `.data` for an evaluation. A checkpoint that is pulled meanwhile holds them.

**Fixed in part.** The middle of each frozen parameter in host memory is sampled, so a merged adapter is seen.

**Tried.** To hash the frozen weights too was run on 1 GiB of them. It saw the rows, and took 35 ms on four cores, the best of three. Each step would pay that, however few weights are trained. It was left out for that cost. Nothing was tried on a GPU.

**Test.** `tests/known/test_adapter.py::test_a_swap_of_a_few_frozen_rows_is_seen`
