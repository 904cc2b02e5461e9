# No checkpoint could be written on a file system without `flock`

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test of checkpoints, by a model. `strace` gave the errors of Lustre without `flock`, and of NFS
with no lock daemon. Neither real file system was tried.

**How it showed.** `worker.save` and `pull` failed with "Function not implemented", and left an empty draft.

**Cause.** Every draft had to be locked.

**Fix.** There a draft has a random name, a pull's too, and needs no lock. One that nobody has written for an hour is a dead
writer's.

**Cost.** There `--resume` begins from `FILE`, and never from an interrupted pull.
At first writers took no turns there, which [lost a file](lockless-saves-overwrite-the-confirmed.md).

**Test.** `tests/checkpoint/test_writers.py::test_a_file_system_with_no_locks_takes_checkpoints`
