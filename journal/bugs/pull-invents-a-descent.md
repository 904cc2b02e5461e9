# `pull` wrote an earlier step over a later checkpoint of the same run

Subject: Operators. Rank 1. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** In a run that had once been restored, a `pull` reached only a straggler. It wrote step 31 over step 141 and exited with 0, and the job then restored step 31. A little later the same `pull` wrote beside the checkpoint, and the job waited for a person.

**Cause.** A worker that seeks donors names no run in its status, and a stranded one left its descent out. `pull` then wrote a fresh run's descent and the present time. That was another line of the same run, which gave up the real one. A worker's own save and `recover` had the same default.

**Fix.** A donor sends its run's descent with the state, and a stranded worker's status has it too. A descent that nobody has told is recorded as unknown, and such a state goes beside another run's checkpoint. A time that nobody has told is 0. Within one run the later step wins whatever a file claims, and a file with no line takes that of any other state of its run. So a bucket in which the bug has struck gives the later step again, and on a disk the next save puts it back. Until then `restore` and `export` refuse the earlier file, and a closed job names the later one and waits.

**Cost.** One optional field in a donor's `Opened` message, and one optional key in a stored descent. Release 0.6.0 ignores both.

**Test.** `tests/checkpoint/test_descent.py`, from `test_within_a_run_the_later_step_wins_whatever_descent_a_file_claims` on.
