# An inner optimizer with a reference or a passive average in an attribute is refused

Subject: Training. Rank 3. Open.

**Found by** an independent test of the clients, by a model. 028297a trained with it.

**How it shows.** An L2-SP optimizer keeps the pretrained weights in a list of its own. Both DiLoCos raise `UnsupportedValue` when they are made, although it would undo no sync. Nothing is lost.

**Cause.** Any attribute that resembles the weights is taken for master weights that no sync can reach, with no trial of whether it pulls.

**Not tried.** A step of a whole copy of the optimizer, at a tiny rate, could tell. It would take the model's memory again. Keeping the tensors in `state` avoids the refusal.

**Test.** `tests/known/test_training.py::test_an_optimizer_may_keep_its_reference_in_an_attribute`, which is expected to fail.
