# `recover` said that nobody held a state while a survivor was between two runs

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test of recovery, by a model. The origin of a recovered run died before
the other survivor was a member. For half a minute a second `recover` advised founding from a
checkpoint.

**Cause.** A worker with no view reports no run until its search for members has failed, and a root
with no run was thrown away.

**Fix.** `recover` waits, for up to a minute, until such a worker has found its run or is stranded,
and then surveys again. Calling it stranded at once lost: every worker that moves to a live run
passes through this state, and a second operator could then start a rival from it.

**Cost.** Such a `recover` takes up to about 30 s longer.

**Test.** `tests/cli/test_recover.py::test_a_survivor_that_is_between_two_runs_is_waited_for`
