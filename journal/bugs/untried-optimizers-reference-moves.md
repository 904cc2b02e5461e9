# The reference of an optimizer that holds the model's parameters moved with the model

Subject: Training. Rank 2. Fixed.

**Found by** a reading of the code, by a model. 028297a moved none of an optimizer's state.

**How it showed.** An L2-SP optimizer had its reference in its state, and also kept the model or a list of its parameters in an attribute. Under either DiLoCo each sync moved the reference, and nothing was logged.

**Cause.** It is what is left of [a reference that moved](diloco-moves-reference-weights.md). A trial would copy the whole model with that attribute, so all state that resembles the weights was taken for a working copy.

**Fix.** Such an optimizer is tried as a miniature, in which every parameter and every tensor beside them is tiny, and a module is a plain one with the same children and names. The miniature only picks out references. So it
refuses nothing, and where it cannot step, all is as before: [that part is open](reference-of-an-optimizer-that-no-trial-can-step.md). Among pytorch-optimizer's 131 optimizers, alone, holding the model, and under a `Lookahead`
that holds the parameters, only Prodigy's `p0` gets another verdict. It stays, as it does when Prodigy holds nothing.

Leaving all such state alone would let master weights undo every sync, as they did at 028297a. A real copy of the modules was not used, since that of a distributed wrapper calls on other ranks.

**Cost.** Time when the DiLoCo is made, in proportion to the number of parameter tensors. With 300 of them, on a busy processor, it was 10 s for an optimizer with a reference and 0.4 s for one with master weights.

**Test.** `tests/torch/schemes/test_inner.py::test_no_sync_moves_the_reference_of_an_optimizer_that_holds_the_parameters`, `test_an_optimizer_that_walks_the_model_has_its_master_told_from_its_reference` and `test_a_sharded_reference_stays_too`
