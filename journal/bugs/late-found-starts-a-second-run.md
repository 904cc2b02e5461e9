# A late `found` after a handover started a second run

Subject: Operators. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A program that restores and founds came back after the next run's first checkpoint. Likewise, a late majority with pending notes founded beside a run that had been restored by hand.

**Cause.** A later step dropped the note with no look at the network, and a founder ignored a live run that had begun before its step.

**Fix.** Every founding with a note comes just after a look for any live related run.

**Test.** `tests/cli/test_second_runs.py::test_a_late_founder_joins_the_live_run_and_keeps_its_neighbors`
