# A joiner with another `overlap` computed other leases than the group

Subject: Training. Rank 3. Fixed.

Found by an independent test of the adapter, by a model. The joiner pulled the state three more times, and ended with `NotReproducible`.

`apply` sized every lease by the local `overlap`. Each worker now asks for its size in its header, and all get the largest. Making `overlap`
a setting that must match would have forbidden a rolling change of it.

Cost: one more field in the header.

Test: `tests/torch/schemes/test_streaming.py::test_a_joiner_with_another_overlap_computes_the_groups_leases`.
