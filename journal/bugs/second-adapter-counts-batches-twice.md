# A second adapter counted the last round's batches twice

Subject: Training. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** To unfreeze a layer, a program left in mid-epoch and made a new `StreamingDiLoCo` on the same model and sampler. 9 of the last 20 batches
counted twice in some weights.

**Cause.** Only the first adapter knew how far the model's weights were into their lease. The old parts' counts were also read as the new parts'.

**Fix.** A worker [leaves on the sampler](../recorded-parts.md) the state that goes with its own weights, and checksums of those and of what `synced()` gave.
The next founder takes the state that fits its model, and refuses by name if no parameter tells.

**What it cannot see.** `state_dict()` counts what the group's weights hold. A program that copies it to another sampler must take the weights from `synced()`.

**Test.** `tests/torch/schemes/test_stages.py`.
