# A closed job forgets a skip if it is lost before its next checkpoint

Subject: Connectors. Rank 2. Fixed.

**Found by** a model, in the fix of [the skip that was repeated](automatic-restore-skips-again.md).

**How it shows.** A restore with `Swarm(closed=True, skip_samples=...)` skips a spike's samples. If the whole job is lost before a checkpoint has that skip, it restores
the earlier one by itself, and trains on them. It warns that it skips nothing. The founder saves at once, so this takes `saves=False` and a loss before the holders'
first save, or a loss while the founder waits for its `founders`.

**Cause.** Nothing records from which checkpoint the skip was meant, and any machine may be the one that restores.

**What was considered.** A restore could skip if the checkpoint has fewer skipped samples than the argument, which misses a second spike. An argument that names where the skip begins would leave today's programs as they are. A mark beside the file `found` is on one machine only.

**Fix.** The sampler's state records the count that its last skip asked for. A closed job that restores by itself skips if the checkpoint has another. It could not tell a second skip of the same count from the first, so a restore that `found` orders refuses that by name, and leaves `found` in place.

**Cost.** If a closed job has the argument and was never ordered to skip, its first restore by itself skips once. That is logged and counted, and going back to the checkpoint before the spike undoes it. A checkpoint of 81ce9419 [has no such record](closed-job-repeats-an-old-skip.md).

**Tests.** In `tests/torch/connectors/test_lengths.py`, `test_nor_does_it_forget_one_that_nobody_has_saved_yet` and `test_so_it_refuses_a_second_skip_that_it_could_not_tell_from_the_first`.
