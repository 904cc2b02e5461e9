# A streaming `join` returns with a flipped bit that it has already found

Subject: Training. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A bit flipped in a joiner's synced weights after the pull's check. A replayed sync found it, and wrote the damaged
part to the model. `join` returned before the repair, so the model held the wrong value until the first `commit`. No offer carried it.

**Fix.** `join`, and a standby's `wait`, finish the repair of every part that is known to be damaged, and then write the model again.

**Test.** `tests/torch/schemes/test_landing.py::test_join_finishes_the_repair_of_a_flip_that_a_replayed_sync_has_found`
