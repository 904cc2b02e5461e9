# Streaming added each sync twice to weights that share their memory

Subject: Training. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A tied model was filled by `load_state_dict(assign=True)`, which leaves two Parameters on one memory. A pair's loss reached 7e19, against 1.43, with no warning.

**Cause.** Ties were found by identity only, so both were laid into the parts. Each got its shift, and offered the other's as progress.

**Fix.** Streaming lays such twins in once, and records the tie as it does for one Parameter. Both still get gradients and steps, as in plain PyTorch. Any other overlap with a trained weight, such as a transpose, is refused by name.
Under every scheme, a model on `meta` now keeps such ties when it gets its memory.

A streaming checkpoint that an earlier release wrote for such a model has two different matrices. [A restore takes the first](old-checkpoint-of-tied-weights-is-refused.md).

**Test.** `tests/torch/schemes/test_streaming_ties.py`.
