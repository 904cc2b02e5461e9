# With no `flock`, saves at the same moment overwrote the last confirmed checkpoint

Subject: Operators. Rank 1. Fixed.

**Found by** an independent test of the fixes, by a model.

**How it showed.** Four workers saved on one notice. In 4 of 11 trials the name of the confirmed step then held an unconfirmed
one. It came with 2f96fa6.

**Cause.** Without locks no writer waited for its turn. One read the old file, and then linked the path, by then another writer's
file, under the old one's name.

**Fix.** There the turn is a folder, which only one can make, and whose time its holder renews. A writer that sees no renewal for
a whole wait removes it, but does not take the turn, since several may decide so at once. A writer also checks that the path is
still the file that it read, and otherwise saves beside it and fails. That narrows the race for writers that cannot see each
other's turns, and does not close it. The program then lost nothing in 8 trials.

**Cost.** After a writer was killed in its turn, the next waits 10 s and goes beside `FILE`.

**Test.** `tests/checkpoint/test_writers.py::test_with_no_locks_writers_still_take_turns`, and the two after it.
