# A joiner does not take on an array's read-only flag

Subject: States. Rank 4. Open.

**Found by** an independent test, by a model, once.

**How it shows.** An `apply` that locks an array, and skips locked ones, gives other bytes on a later joiner. That joiner stops with `NotReproducible`.

**Cause.** The flag is not part of the state.

**Tried.** Nothing. A program may also lock an array on one worker only, to guard it, so a load cannot just copy the donor's flags. A value in the state can say what is frozen.

**Test.** `tests/known/test_joins.py::test_a_joiner_takes_on_a_read_only_flag_that_apply_has_set`
