# Valid meshes from `from_pretrained` were refused

Subject: Connectors. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** HSDP, FSDP2 with tensor parallelism, and LoRA on FSDP2 were each refused as "outside fully_shard". The plain `Trainer` trains them all.

**Cause.** `from_pretrained` replaces the parameters after `fully_shard`, and FSDP2 notices only in its first forward pass, so its record was stale. LoRA's adapters really are outside it, but the `Trainer` averages their gradients itself.

**Fix.** The adapter has FSDP2 look again at any parameter that was replaced. It accepts one that the `Trainer` has marked as averaged.

**Test.** `tests/torch/connectors/test_pretrained.py`, which compares the losses, norms and weights with the plain tool's.
