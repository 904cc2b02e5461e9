# A reset left an inner optimizer's attributes as they were

Subject: Training. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** After a restore in the same process, StableSPAM and Magma moved the weights 25% otherwise than new ones did.

**Cause.** They keep a count and tables outside `state` and their groups.

**Fix.** A third party's optimizer has its attributes noted when the adapter is made. A reset puts back those that a step has changed.

**Cost.** Each step walks the attributes that no step has changed yet. A tensor of over 4,096 values that did not begin as zeros is not copied, so a change in
place stays.

**Test.** `tests/torch/schemes/test_hidden_state.py::test_a_reset_optimizer_steps_as_a_new_one_although_it_counts_in_attributes`.
