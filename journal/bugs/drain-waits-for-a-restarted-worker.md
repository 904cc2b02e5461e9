# Without a sampler, a drain waits for a dead worker that has been restarted

Subject: Operators. Rank 4. Open.

**Found by** an independent test, by a model.

**How it shows.** Under either DiLoCo, one of three trainers was killed in a drain, and restarted at once or 12 s later. The handover took all of `--drain`, in which nobody trains. Nothing more is lost than the dead process's unsent steps.

**Cause.** The drain [waits for a dropped worker](drain-drops-a-late-workers-steps.md), which may only be paused, until it has a rank again. The restarted one finds its note of the handover, and [waits for the next run](restart-in-a-drain-is-told-to-restore.md). It only asks the old run for its status, so nothing in the log says that the old process is dead.

**Remedy, not built.** The restarted worker would have to tell the old run, and a record would have to take it out of `View.dropouts`. That is a new request and a new kind of record. A name is not proof enough, since a replacement may be started while the old machine is only cut off, and its steps would then be lost. The new process would have to show that it has the old one's machine and folder.

**What helps.** A shorter `--drain`, or a `Sampler`.

**Test.** `tests/known/test_drains.py::test_a_drain_does_not_wait_for_a_worker_that_has_been_restarted`
