# A disk that does not honor a reservation can kill `pull`

Subject: Operators. Rank 2. Fixed.

**Found by.** A reading of the project's own record, by a model.

**How it showed.** On a full file system that copies on write, `pull` could die of SIGBUS. `FILE` stayed whole. A real pull
onto a small tmpfs, with `posix_fallocate` made to reserve nothing, died so.

**Cause.** The streams' threads wrote blocks straight into a mapping of the draft.

**Fix.** The draft is a store, as a GPU's state is. Blocks pass through a stage of 64 MiB and are written with `pwrite`, and
every hash reads with `preadv`. Populating the pages first lost: it does not hold once they have been written back.

**Cost.** The stage's memory. Three pulls of 1 GB over loopback, on three busy cores, took 3.7, 3.0 and 2.7 s before, and
1.8, 2.1 and 2.0 s after. One thread now writes, which may bound a pull on a much faster machine.

**Test.** `tests/checkpoint/test_writers.py::test_a_disk_that_does_not_honor_a_reservation_does_not_kill_a_pull`,
and the one before it.
