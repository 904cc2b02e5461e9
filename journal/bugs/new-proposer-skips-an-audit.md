# A new proposer left one step unchecked, however small the state

Subject: States. Rank 2. Fixed.

**Found by** an independent record of clients under faults, by a model: twice, with a state of 290 KB. Real workers with 1 MB repeated it in 3 of 6 tries. It is in 028297a too.

**How it shows.** The proposer dies or is paused, and another decides the step that was waiting. The step after that has no audit and no spot. A gradient from a state whose bit has just flipped counts
in it, although the manual promises an audit at every step. The next audit finds the bit, and the worker repairs itself.

**Cause.** `Patrol` lets a step hash for 2% of the time since the last check, and a new proposer's `Patrol` counts that time from when it took office. The gradients are already there, so it decides within
milliseconds. If that is under 50 hashes' time it plans no audit, and under 0.1 s no spot either.

**Fix.** A new `Patrol` begins with the last step's time in hand. In the simulator the gradient then counted in 0 tries of 10, and before in all 10. The simulator's checker had let it pass, so no seed found it.

**Cost.** One step's share of hashing more at each change of proposer.

**Test.** `tests/lab/simulator/test_large_states.py::test_the_step_after_a_new_proposers_first_is_audited`
