# Under DiLoCo a joiner had no vote until its first round ended

Subject: Group. Rank 1. Fixed.

**Found by** an independent test of training under faults, by a model. Five members had followed a
dozen steps, and only the founder voted. Its death stopped the run.

**Cause.** A vote needed a juror's seat, and that needs a gradient that was used. DiLoCo's roll
calls are steps with no gradient, and a round takes minutes or an hour.

**Fix.** A vote needs only four steps with a rank, as the manual said. Stable standbys have always
voted with no gradient. One whose last root or length was not the run's still gets no new seat.
Making such members jurors lost, since that changes whose state counts.

**Test.** `tests/lab/simulator/test_seats.py::test_members_that_give_no_gradient_yet_have_their_votes`
