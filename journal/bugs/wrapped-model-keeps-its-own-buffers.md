# A wrapped model did not take the buffers of `synced()`

Subject: Training. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** On a model under DDP or `torch.compile`, `load_state_dict(replica.synced(), strict=False)` passed over every buffer. Workers ended with different BatchNorm statistics.

**Cause.** The hook that lets a wrapper take the bare model's names knew only the parameters.

**Fix.** It renames the buffers too.

**Test.** `tests/torch/state/test_names.py::test_a_wrapped_model_and_the_one_within_take_the_synced_weights`, and the test after it.
