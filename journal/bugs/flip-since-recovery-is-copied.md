# A state that had flipped since `recover` reached joiners and checkpoints

Subject: States. Rank 2. Fixed.

Found once under load by an independent test, by a model, and then staged in the simulator. A bit flipped in the origin
after `recover` had been shown its root. Until the origin's first gradient, `join` returned that state and `pull` saved it.

**Cause.** The run remembered the root that it began from, and only its first audit looked at it.

**Fix.** A joiner compares its copy with that root, and waits for the audit if they differ. A checkpoint of that step needs
that root, and takes it from whoever holds it. `pull --from` still saves what the named worker has.
Refusing at the donor was not tried, since a join in parts never asks for a whole root.

**Cost.** One hash for a worker that joins at that step. The simulator's judge no longer excuses such a copy.

Tests: `tests/lab/simulator/test_one_word.py::test_a_join_does_not_return_a_state_that_has_flipped_since_a_recovery`, and the next.
