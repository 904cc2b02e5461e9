# Plain DiLoCo forgot that it held a missed round's work

Subject: Training. Rank 2. Fixed.

**Found by** a reading of the code, by a model.

**How it showed.** It was staged, and not seen in a run. Without a sampler, a further round ends just as a late trainer takes the group's weights. The model keeps its work, but a drain would not wait for it, and no offer holds it until another step.

**Cause.** `DiLoCo._next_round` went round its loop again, and took the work for dropped.

**Fix.** Only taking other weights changes whether work was kept.

**Test.** `tests/torch/schemes/test_kept_work.py::test_kept_work_outlasts_a_round_that_begins_twice`
