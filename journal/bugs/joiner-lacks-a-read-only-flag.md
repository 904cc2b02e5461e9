# A joiner does not take on an array's read-only flag

Subject: States. Rank 4. Limit.

**Found by** an independent test, by a model, once.

**How it shows.** An `apply` that locks an array, and skips locked ones, gives other bytes on a later joiner. That joiner stops with `NotReproducible`.

**Cause.** The flag is not part of the state.

**Why no rule serves both.** In one program, `apply` locks an array to say that it is frozen, so a joiner must get the flag. In another, only the founder has a guard switched on, and its `apply` locks the array between two writes. The other workers' `apply` just writes, and gives the same bytes, so that joiner would raise if it got the flag. Between two writes both donors have the same bytes and flags, set at the same point, and both joiners were built alike. A value in the state can say what is frozen.

**Test.** `tests/known/test_joins.py::test_a_joiner_takes_on_a_read_only_flag_that_apply_has_set`
