# A former run's worker that had been frozen passed for the newest, and its ruin took the name

Subject: Operators. Rank 1. Fixed.

**Found by.** An independent test of the fix for a former run's ruin, by a model.

**How it showed.** It thawed after the new run had lost its majority, and `pull` saved its step as `FILE`, with status
0.

**Cause.** That fix ordered stopped runs by the time since their last step, on a clock that stands still with its
process.

**Fix.** They are ordered by when a worker entered them. The wall time of the last step lost too, since a worker that
thaws may only then apply an update that had reached it.

**Cost.** Stopped runs are ordered by their workers' wall clocks.

**Test.**
`tests/checkpoint/test_runs.py::test_which_runs_are_saved`,
`tests/checkpoint/test_writers.py::test_a_former_runs_later_step_does_not_take_the_name`
