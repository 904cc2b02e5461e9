# Master weights in one flat vector undid every sync

Subject: Training. Rank 1. Fixed.

**Found by** an independent test, by a model. 3bb0b7c did not have it.

**How it showed.** Only tensors of a parameter's size were compared with the weights. An inner optimizer that kept all its master weights in one vector was accepted, and wrote over what each sync had brought.

**Fix.** The start of a longer vector is compared with each group's first and last parameters, and the optimizer is refused by name.

**Test.** `tests/torch/schemes/test_weight_copies.py::test_master_weights_in_one_flat_vector_are_refused`
