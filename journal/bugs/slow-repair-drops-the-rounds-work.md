# Without a sampler, a repair can still drop sound steps: a whole round's under plain DiLoCo, or a whole part's

Subject: Training. Rank 2. Open.

**Found by** the work on [the earlier losses](repair-drops-some-unsent-work.md).

**How it shows.** Under plain `DiLoCo` a worker loses all unsent work, if the round ends between a flip in its master weights and the end of its repair. Its model never got the damage.
Under streaming a repair costs the damaged block's work, which [can only be measured from damaged weights](death-without-a-sampler-loses-work.md).
But it costs the whole part's if the outer state is on a device, if the part is so small that it is hashed with others, or if its offer has counted unheard during the repair.

**Cause.** Unsent work is the live weights less those that they began from. In these cases the worker does not know where its old copy is damaged, and the repair brings no sound copy of those same weights.
Plain `DiLoCo` has no seals by block, and the group's masters have moved on once the round has ended.

**What was tried.** Nothing yet. Nobody has shown the loss to be unavoidable.

**What helps.** A `Sampler` deals those batches again.

**Test.** `tests/known/test_unsent_work.py::test_sound_steps_outlast_a_repair_that_ends_after_their_round` shows the case of plain `DiLoCo`. Streaming's three have no test.
