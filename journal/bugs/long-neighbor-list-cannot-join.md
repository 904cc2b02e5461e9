# A worker with over 200 neighbors could not join

Subject: States. Rank 3. Fixed.

**Found by.** An independent test of states and joins, by a model.

**How it showed.** Automatic restarts need every worker in `neighbors`, and `join` raised `ConfigError` for more than 200.

**Cause.** A pull dialled all of its neighbors at once, and so limited their number.

**Fix.** It dials 200 at a time. One that refuses, or is silent for 2 s, makes way for the next.

**Tests.** `tests/transfer/test_waits.py::test_a_long_list_of_silent_neighbors_is_dialled_in_turns`
