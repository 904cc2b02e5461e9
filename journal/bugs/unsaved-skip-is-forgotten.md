# A closed job forgets a skip if it is lost before its next checkpoint

Subject: Connectors. Rank 2. Open.

**Found by** a model, in the fix of [the skip that was repeated](automatic-restore-skips-again.md).

**How it shows.** A restore with `Swarm(closed=True, skip_samples=...)` skips a spike's samples. If the whole job is lost before a checkpoint has that skip, it restores
the earlier one by itself, and trains on them. It warns that it skips nothing. The founder saves at once, so this takes `saves=False` and a loss before the holders'
first save, or a loss while the founder waits for its `founders`.

**Cause.** Nothing records from which checkpoint the skip was meant, and any machine may be the one that restores.

**What was considered.** A restore could skip if the checkpoint has fewer skipped samples than the argument. That misses a second spike, and skips sound samples if the
program was changed before the checkpoint was put back. A fix needs the argument to name the count of samples at which the skip begins.

**Remedy.** Restore again, with the file `found`.

**Test.** `tests/known/test_swarms.py::test_a_closed_job_keeps_a_skip_that_nobody_has_saved_yet`.
