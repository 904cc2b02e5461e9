# A join that spanned a new overlap returned arrays that were not tied

Subject: States. Rank 1. Fixed.

**Found by.** An independent test of states and joins, by a model.

**How it showed.** `apply` replaced each head by a view of its weights during a rolling join. `join` returned with 2 to
12 of 40 heads tied, and the worker diverged at the next change.

**Cause.** A part that comes at a later step lands in arrays that lie as at the join's first step, and the last check
compared only values.

**Fix.** Each witness sends a hash of its arrays' strides and overlaps beside its roots. If no witness has the joiner's,
the pull starts again, as for a new layout.

Salting the common root with that hash was simpler and lost. A mismatch would have been blamed on `apply`, and a member
with a harmless difference of strides would have been reported as outvoted.

**Cost.** 16 bytes more in each answer with roots. A join that spans such a step starts again.

**Test.** `tests/transfer/test_loads.py::test_parts_that_have_missed_a_new_overlap_do_not_pass_the_check`
