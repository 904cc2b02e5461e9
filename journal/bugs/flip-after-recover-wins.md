# Just after a recovery, the origin's flipped bit beat a standby with the right state

Subject: States. Rank 1. Fixed.

Found by an independent test of a run under load, by a model. `recover` had one root from the origin and a
standby. A bit then flipped in the origin, which was the new run's only juror, and the standby was stopped for
differing.

The new run forgot the root that it began from. Its first view now holds the root that the origin last showed
the operator, its first step is audited, and that root wins. It is the last examination and not the first, so
that `--from` can still choose a state that has changed since a timer looked at it. See [the first root of a
step](../first-root.md).

It costs a field in the view. If no other copy lives, the origin now stops with its state where it trained on
before. The root is not known if the origin's trainer is behind its sidecar, and the old rules then apply. A
run that is founded from a checkpoint does not remember its root, since the program may change the state
between `restore` and `found`.

Tests: `tests/lab/simulator/test_one_word.py::test_a_recovered_run_remembers_the_root_that_it_began_from`, and the
one after it.
