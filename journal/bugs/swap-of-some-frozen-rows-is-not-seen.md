# A swap of a few frozen rows, or of weights on a GPU, could reach a checkpoint

Subject: States. Rank 2. Fixed.

**Found by.** A model, as what [an earlier fix](swap-of-some-rows-is-checkpointed.md) left.

**How it showed.** Against the manual, every worker put other values into such weights through `.data` for an evaluation. A checkpoint that was pulled meanwhile held them.

**Cause.** The hash that guards a donor's root covered only trained parameters in host memory. To hash 1 GiB of frozen ones too took 35 ms on four cores, in every step.

**Fix.** [Every state is now sealed](large-states-wrong-gradients-count.md) just after `apply`. While the program is running, a donor gives the root of its whole state only if that is the seal. This covers every byte, on any device.
A step with no such seal hashes all parameters as it is published, frozen ones and those on a device too. Those steps are a founder's first, one that is published again, and streaming's syncs, which had [a bug of their own](frozen-swap-outlasts-a-sync.md).

**Cost.** A step of `Replica` on a CPU hashes the trained parameters once less, and each root for a pull twice less. Each sync of streaming hashes the frozen parameters once, on the sync thread, and a model with none pays nothing.
A busy trainer whose state has flipped anywhere [gives no root until it returns](busy-flipped-donor-gives-no-root.md), as one with a flipped weight already did. Devices were tested on the stand-in only.

**Tests.** `tests/torch/state/test_swaps.py`, `tests/device/test_states.py::test_a_swap_of_one_value_is_seen`
