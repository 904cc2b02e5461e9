# The reference of an optimizer that holds the model's parameters moves with the model

Subject: Training. Rank 2. Open.

**Found by** a reading of the code, by a model. 028297a moved none of an optimizer's state.

**How it shows.** An L2-SP optimizer has its reference in its state, and also keeps the model or a list of its parameters in an attribute. Under either DiLoCo each sync moves the reference, and nothing is logged.

**Cause.** It is what is left of [a reference that moved](diloco-moves-reference-weights.md). A trial would copy the whole model with that attribute, so all state that resembles the weights is taken for a working copy.

**Not tried.** The trial's copy could hold its own tiny parameters in that attribute. Leaving all such state alone would let master weights undo every sync, as they did at 028297a.

**Test.** `tests/known/test_training.py::test_no_sync_moves_the_reference_of_an_optimizer_that_holds_the_parameters`, which is expected to fail.
