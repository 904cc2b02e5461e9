# A standby was never promoted while an older one had no `wanted_size`

Subject: Group. Rank 3. Fixed.

**Found by** an independent test of joins, by a model. The group stayed one short for good.

**Cause.** Standbys take turns, so that one vacancy promotes one of them. Every standby had a turn,
even one that would never take it.

**Fix.** A standby waits only behind those whose `wanted_size` is at least its own, and behind
joiners that have asked to be admitted. Counting those that see a vacancy just now lost: the turn is
known before the vacancy is, so two would both believe that they were first.

**Cost.** Standbys with different settings can together overshoot the smaller one. Members and beats
have one more field.

**Test.**
`tests/lab/simulator/test_vacancies.py::test_a_standby_does_not_wait_behind_one_that_would_not_fill_the_vacancy`
