# Stable standbys that fell behind together all threw their votes away

Subject: Group. Rank 1. Fixed.

**Found by** an independent test of agreement and membership, by a model. One slow `apply` made
three stable standbys pull again. The run stopped for good with every process alive.

**Cause.** A member kept its place in a repair only if its pinned step was still in its log.
Otherwise it became a new incarnation.

**Fix.** A voter keeps its incarnation whatever it pins. If the step is too old, its trainer is told
so, and pins another.

**Cost.** Such a repair begins again, where it could once have replayed from another member's longer
log.

**Test.** `tests/lab/simulator/test_seats.py::test_voters_whose_pins_come_too_late_keep_their_votes`
