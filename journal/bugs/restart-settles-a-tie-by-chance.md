# An unattended restart chose between two different states by chance

Subject: Operators. Rank 1. Fixed.

**Found by** a review of the design, by a model.

**How it showed.** Two machines had unconfirmed checkpoints of one run and step, with different roots, as after a flipped
bit. `should_restore` took the one whose machine had drawn the higher random number, and said nothing. `recover` asks in
the same case. A file that several machines could see, or had copies of, also counted once for each of them.

**Cause.** The number that picks one of several machines with the *same* state was the last part of the key that ranked
*different* states.

**Fix.** States are ranked only by evidence: the step, a confirmation, and the number of separate saves that agree. If two
different states tie, both are read through, since a damaged file decides it. Otherwise all machines wait, and name both files.

**Test.** `tests/start/test_choosing.py::test_two_different_states_of_one_step_are_a_persons_choice`, and the test after it.
