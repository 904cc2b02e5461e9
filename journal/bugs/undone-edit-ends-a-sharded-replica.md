# `editing(undo=True)` ended every `Replica` worker under FSDP2

Subject: Training. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** After the block had loaded `replica.ema()`, the next `commit` raised `NotReproducible` on every rank.

**Cause.** The block raised the shards' versions, which the next commit took for a change.

**Fix.** The versions are noted again at the end of the block, for the shards that were unchanged at its start.

**Tests.** `tests/torch/test_editing.py::test_each_rank_gets_its_rows_back[replica-fsdp]`
