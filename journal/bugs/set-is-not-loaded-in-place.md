# A load cut the program's own set off from the state

Subject: States. Rank 1. Fixed.

**Found by.** An independent test of states and joins, by a model.

**How it showed.** A program kept a `set` in its state, and also referred to it by a variable. After a join its set of held-out samples was still empty, so those were trained on. After a restore, the next checkpoint lacked items. A member that pulled again stopped with `NotReproducible`.

**Cause.** A load refilled dicts and lists, and put a new set in the tree.

**Fix.** It refills sets too. Joins, repairs, promotions and restores share that code. A tree can hold no other mutable value.

**Tests.** `tests/state/test_in_place.py::test_a_set_stays_the_programs`
