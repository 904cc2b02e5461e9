# A disk that does not honor a reservation can kill `pull`

Subject: Operators. Rank 2. Open.

**Found by.** A reading of the project's own record, by a model.

**How it showed.** On a full file system that copies on write, `pull` can die of SIGBUS. `FILE` stays whole.

**Cause.** The streams' threads write blocks straight into a mapping of the draft.

**What was tried.** `worker.save` no longer maps. For a pull, populating the pages first does not hold once they have
been written back. It needs the draft to be a store that is written with `pwrite`, which was not built.

**Test.**
`tests/known/test_operators.py::test_a_disk_that_does_not_honor_a_reservation_does_not_kill_a_pull`
