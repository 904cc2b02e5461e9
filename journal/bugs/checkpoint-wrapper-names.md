# The names of `checkpoint_wrapper` got into the state and its checkpoints

Subject: Training. Rank 1. Fixed.

Found by an independent test of the adapter, by a model. A worker without activation checkpointing could neither join nor restore a run with
it, and an export loaded with random layers.

Names came from `named_modules`, which has the step `_checkpoint_wrapped_module`, while a state dict leaves it out. Only `_orig_mod` was
removed. The running statistics of a wrapped module in `extra` were missed for the same reason.

`torch/state/names.py` now makes every name, and patterns such as `constant_buffers` are read with or without the step. `torch/state/upgrading.py`
renames an older checkpoint's tensors as it is restored. It leaves the keys of the program's own objects alone.

Cost: the names in new checkpoints differ from those of 028297a, for wrapped layers.

Test: `tests/torch/state/test_names.py`, with checkpoints that 028297a wrote under all three schemes.
