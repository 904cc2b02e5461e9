# A misspelt key left out a scenario's faults, and the lab reported success

Subject: Views. Rank 2. Fixed.

**Found by** an independent test, by a model. With `event` for `events`, nothing was played.

**Cause and fix.** Unknown fields were ignored. They are now refused by name, at every level.

**Cost.** A file with fields of its own must move them into the `comment` at its top.

**Test.** `tests/lab/test_scenario.py::test_an_unknown_key_is_refused_by_name`
