# A constant buffer that was assigned anew reached no joiner and no checkpoint

Subject: Training. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** After `model.mask = ...` in `editing`, the founder trained with the new mask, and a joiner and the checkpoint had the old one. Nothing was raised.

**Cause.** The state kept the tensor that the buffer had been at the start, and only Parameters were checked for replacement.

**Fix.** After a block and after `after_step`, the new values are copied into the replicated tensor, which goes back into the model. Another shape or dtype raises. So does an assignment anywhere else, unless it is a mere copy or cast.

**Tests.** `tests/torch/test_lasting_edits.py::test_an_edit_may_assign_a_constant_buffer` and the three after it
