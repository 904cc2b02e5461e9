# A handover replaced a worker's neighbors for life

Subject: Operators. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A standby that had lost its members never asked the live ones in its settings.

**Cause.** The next run's members were put in place of `neighbors`.

**Fix.** Only the first pull asks them instead.

**Test.** `tests/cli/test_second_runs.py::test_a_late_founder_joins_the_live_run_and_keeps_its_neighbors`
