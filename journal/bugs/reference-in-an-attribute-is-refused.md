# An inner optimizer with a reference or a passive average in an attribute was refused

Subject: Training. Rank 3. Fixed.

**Found by** an independent test of the clients, by a model. 028297a trained with it.

**How it showed.** An L2-SP optimizer kept the pretrained weights in a list of its own. Both DiLoCos raised `UnsupportedValue` when they were made, although it would undo no sync. Nothing was lost.

**Cause.** Any attribute that resembled the weights was taken for master weights that no sync can reach, with no trial of whether it pulls.

**Fix.** Its [miniature](untried-optimizers-reference-moves.md) takes 256 steps at a rate of 1e-10, after a sync and with its long periods shortened. It is accepted if the weights stay, and the attribute is seen to be in use: the steps
change it, or a NaN in it changes the steps. Without that second condition, master weights that only real shapes reach would be accepted. The refusal no longer advises float32, and ends in one full stop.

A step of a whole copy of the optimizer was not used, since it would take the model's memory again.

**Cost.** 5 s when the DiLoCo is made, with 300 parameter tensors on a busy processor. A copy that no step touches, or one in an optimizer that cannot step on other parameters, is still refused by name. An average that the program itself writes to the
model now and then is accepted, as at 028297a, and no sync moves it.

**Test.** `tests/torch/schemes/test_inner.py::test_an_optimizer_may_keep_its_reference_in_an_attribute` and `test_an_attribute_that_is_written_to_the_model_is_refused`
