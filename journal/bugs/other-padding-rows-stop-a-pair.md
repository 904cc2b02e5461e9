# A streaming joiner with another `padding_idx` stopped the run

Subject: Training. Rank 2. Fixed.

**Found by** a model, while listing all that `apply` reads. The join succeeded, and the first sync of
that part ended both workers of a pair with `NotReproducible`.

**Cause.** `apply` held the padding rows still, and each worker took those from its own model.

**Fix.** The founder's rows are part of the replicated state. A worker that trains them says so with
its offer, as one with a tied layer does.

**Test.** `tests/outer/test_state.py::test_a_joiner_with_other_padding_rows_applies_what_the_founder_applies`
