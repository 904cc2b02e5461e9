# `doctor` ignored the donors that a join would find

Subject: Operators. Rank 4. Fixed.

**Found by** an independent test, by a model.

**How it showed.** With one address it predicted 18.6 s for a join of 3.9 s.

**Cause.** It sampled only the listed addresses.

**Fix.** With `discovery` it makes up the number of donors as a join does. It then predicted 3.7 s for a join of 4.1 s.

**Cost.** It samples up to eight members in turn.

**Test.** `tests/cli/test_views.py::test_doctor_measures_every_member_that_a_join_would_pull_from`
