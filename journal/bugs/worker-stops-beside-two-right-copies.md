# The simulator's judge took a worker that had left for one that was stopped

Subject: States. Rank 4. Fixed.

**Found by.** The simulator's seed 1400005225, at 22d16f27.

**How it showed.** The judge said "w7 is stopped, and not repaired, though w1 and w8 could have shown which state is right".

**Cause.** A bit flips inside w1's `apply`. The two other members give their roots of that step and leave, so no right copy is alive, and w8 copies w1. The audit still counts the root of w7, which left 1.5 s earlier, and names it as differing from the only proven member. That is true, and is logged as a warning that the run's state may be wrong. Nobody stops.

The judge took the name for a stopped worker. It then looked for the holders of the losing state, found one that had left four steps earlier, and concluded that w8's copy was a second vote against it.

**Fix.** The judge asks that question only about a worker that is alive.

**Tests.** `tests/lab/simulator/test_judge.py::test_a_leaver_whose_root_lost_an_audit_was_not_stopped`
