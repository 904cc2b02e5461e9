# The manual's last line loaded nothing into a compiled model, or one in DDP

Subject: Training. Rank 1. Fixed.

Found by an independent test of the adapter, by a model. `model.load_state_dict(replica.synced(), strict=False)` passed over every tensor,
so each worker kept its own live weights. `replica.ema()` had the same fault.

`synced()` has the bare model's names, and a wrapper's state dict puts `_orig_mod.` or `module.` before them.

The obvious fix is to return the wrapper's names. That would break, just as silently, each program that hands over the compiled model and
loads into the bare one, which works today. Returning both sets of names would double what a program saves. So the names stay, and the
adapter gives each wrapper a hook on `load_state_dict` that takes them, as `checkpoint_wrapper` does for itself. A deep copy of the model
keeps the hook.

Cost: a wrapped model that is pickled whole names a function of Swarmfill's. A second model that was wrapped separately has no hook.

Test: `tests/torch/state/test_names.py`, under each nesting of `torch.compile`, DDP, FSDP2 and `checkpoint_wrapper` that it lists.
