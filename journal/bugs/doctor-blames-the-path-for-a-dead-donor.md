# `doctor` waited 30 s for a donor that had died, and could blame the MTU

Subject: Views. Rank 4. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A member was killed during its sample.

**Cause.** Other members answered, so the pull seemed to have donors, though only the measured one may send.

**Fix.** A sample ends 3 s after it has lost all of its own donors, and says so.

**Cost.** None.

**Test.** `tests/cli/test_views.py::test_doctor_says_that_a_donor_was_lost_during_its_sample`
