# The simulator seals a state anew when it is put back

Subject: States. Rank 4. Fixed.

**Found by** a run of fresh seeds, by a model: seed 1200051184.

**How it showed.** A run was recovered from a flipped bit that its holder could have found.

**Cause.** After a failed pull, the real engine puts the old seals back with the old state. The simulated worker made new ones, which vouched for the flip.

**Fix.** The simulated worker does as the engine does.

**Test.** `tests/lab/simulator/test_lapses.py::test_a_state_that_is_put_back_keeps_its_seals`
