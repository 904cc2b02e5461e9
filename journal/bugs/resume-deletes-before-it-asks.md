# A `pull --resume` that reached nobody deleted the last earlier checkpoint

Subject: Operators. Rank 1. Fixed.

**Found by.** An independent test of checkpoints and recovery, by a model.

**How it showed.** With room for two and every worker stopped, the timer left only `FILE` and a copy of it.

**Cause.** Room was made for the copy of `FILE` before anybody was dialled.

**Fix.** That copy is made only into free room, and is removed if no state comes. Making it once the donors have
described the state lost, since they would hold their step meanwhile.

**Cost.** On a disk with no spare room, `--resume` fetches everything.

**Test.**
`tests/checkpoint/test_writers.py::test_a_pull_that_reaches_nobody_deletes_nothing`
