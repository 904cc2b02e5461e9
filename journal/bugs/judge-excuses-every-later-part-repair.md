# After any excuse, the simulator's judge no longer checked the repairs of parts

Subject: States. Rank 4. Fixed.

**Found by.** A review of the project's own record, by a model.

**How it showed.** No run showed it. Once a wrong state had been excused, a part could have been repaired with any bytes.

**Cause.** The check was skipped if the run had any excuse.

**Fix.** A repaired part must be the right one, the worker's own earlier one, or that of a state which was the run's until another won.

**Tests.** `tests/lab/simulator/test_judge.py::test_an_excuse_does_not_cover_a_part_that_no_state_had`
