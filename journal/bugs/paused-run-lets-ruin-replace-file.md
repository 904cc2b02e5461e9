# A former run's ruin took the name while the live run was slow

Subject: Operators. Rank 1. Fixed.

**Found by.** An independent test of checkpoints and recovery, by a model.

**How it showed.** A standby of a ruined run was among the timer's addresses. When the new run's trainers evaluated for
20 s, `pull` saved the ruin as `FILE`, with status 0.

**Cause.** With no member free of a stall, the highest step of any run won.

**Fix.** `pull` takes the run that can go on, or else the one that was entered last. That does not help if only the
leftover answers, or saves itself. So a checkpoint also says when its run was the present one, and a step of a run that
came before `FILE`'s goes beside it. The file's own modification time lost, since a copy or a second pull changes it.

**Cost.** A new, optional key in the metadata. Between two writers it rests on their clocks: one that is behind by more
than a restart takes can send a new run's save beside `FILE` for that long.

**Test.**
`tests/checkpoint/test_runs.py::test_which_runs_are_saved`,
`tests/checkpoint/test_writers.py::test_a_former_runs_later_step_does_not_take_the_name`
