# A force that was never used took the job back weeks later

Subject: Operators. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** The forced machine was preempted before it started, and another went on. When the whole job was restarted, the first founded at the handover's step, and all joined it.

**Cause.** A forced note never lapsed, and skipped the search for later checkpoints.

**Fix.** A force records the runs that it gave up. A checkpoint of any other makes it lapse, or makes the job wait if that is older than the command. After an hour the worker no longer founds alone.

**Cost.** A forced worker that starts over an hour later needs the command again, unless all the others are back.

**Test.** `tests/start/test_notes.py::test_a_force_lapses_with_time_and_once_the_run_has_gone_on`
