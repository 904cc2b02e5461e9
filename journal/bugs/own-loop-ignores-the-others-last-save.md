# A worker in a loop of its own waited for ever beside the others' last checkpoint

Subject: Training. Rank 3. Fixed.

**Found by** a model's reading of its own fix.

**How it showed.** It was paused and evicted, and the others saved and left. When it woke, its `commit` never returned, so a batch job never ended.

**Cause.** To that worker, the others seemed to have died. Only [a connector's worker](worker-paused-at-the-end-never-returns.md) looked at the checkpoint.

**Fix.** A worker knows the checkpoint that its program has given to `how_to_start` or `should_restore`, or else the one that it has last saved. While the hosts of all other voters refuse it, a trainer reads that header every 90 s. If it [has stood still](returning-worker-is-ended-beside-a-live-run.md), is of its own run, and later than [any step that the worker holds](survivor-that-replays-is-ended.md), the worker raises `WorkerClosed`, names the checkpoint, and writes a rescue file as after any error.

**Cost.** Nothing while the run trains. A survivor that is behind the checkpoint is no longer there for `recover`.

**What remains** is [a worker that knows of no checkpoint](own-loop-paused-at-the-end-waits.md).

**Test.** `tests/worker/test_desertion.py`
