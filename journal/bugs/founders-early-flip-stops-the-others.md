# A bit that flips in the founder before step 2 stops every other member

Subject: States. Rank 2. Open.

**Found by** a model, as it put back a test that had been moved to avoid this. Of three members, the
two right ones raise `NotReproducible`, and the wrong state trains on.

**Cause.** Until step 2 the founder is the only juror. Two newcomers that agree with each other and
differ from it look exactly like two with another `apply`, which must not outvote it.

**Tried.** No fix was built. It needs the founder to find that its own bytes changed between two
calls of `apply`.

**Test.**
`tests/faults/test_flaws.py::test_a_bit_that_flips_in_a_runs_first_steps_is_repaired[w0-None]`
