# A standby whose trainer hung kept the next one from being promoted

Subject: Group. Rank 3. Fixed.

**Found by** an independent test, by a model. With two stable standbys and the older one hung, a vacancy stayed open.

**Cause.** Stable standbys took their turns by age alone. Others did too while no step showed that they lagged.

**Fix.** A sidecar whose trainer has ignored its turn for 3 s stops offering to fill vacancies, and the leader tells those behind it.

**Cost.** If the hung one wakes, it may still promote itself, which makes the group one larger.

**Test.** `tests/lab/simulator/test_vacancies.py::test_a_standby_whose_trainer_hangs_loses_its_turn`
