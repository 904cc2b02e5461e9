# Without a sampler, a repair drops the damaged part's unsent steps, and under plain DiLoCo the round's

Subject: Training. Rank 1. Open.

**Found by** the work on [the other parts](repair-drops-all-unsent-work.md).

**Cause.** Unsent work is the live weights less the synced ones. The flip has destroyed some of the latter, and the other workers' copies have moved on by the time of the repair.
Plain `DiLoCo` has one part, and starts again after any pull, a sound one too.

**Remedy, not built.** The seals name the damaged block of 64 KiB, so the rest of the part could keep its work. The old weights would have to be set aside before each outer step, since the same pass finds the flip and overwrites them.
Plain `DiLoCo` needs the record of whose offers have counted, which streaming has.

**What helps.** A `Sampler` deals those batches again.

**Test.** `tests/known/test_unsent_work.py::test_a_repair_keeps_the_damaged_parts_steps`.
