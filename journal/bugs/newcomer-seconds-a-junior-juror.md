# A newcomer's word let another program's gradients count while the senior juror hung

Subject: States. Rank 2. Fixed.

Found by the simulator (seed 320200199). The senior of two jurors hung. The other's `apply` had just begun to differ, and so had that of a
member that was back from a repair. A sound newcomer differed from both. The step went on with their gradients.

**Cause.** A lone junior juror that is contradicted waits for the senior. Here it had two voices, though the second had no more say than the newcomer.

**Fix.** It waits unless two with a say agree. Waiting whenever anybody differs would let misbuilt newcomers stall a sound jury.

**Cost.** In that case steps stop until the senior answers or is dropped.

Tests: `tests/group/test_selecting.py::test_an_audited_step_waits_while_the_proven_members_heard_cannot_tell[.Aab]`, and that seed in `tests/lab/simulator/test_one_word.py`.
