# The note of a late gradient reaches nobody

Subject: Group. Rank 4. Closed: [the guarantees](../../docs/guarantees.md#what-no-design-can-promise) state it.

**Found by** an independent record of clients under faults, by a model. The manual said that every
worker's `apply` gets a note even if its gradient is left out. That holds only for gradients that
came in time. A `Sampler` is not harmed.

**Cause.** A worker sends nothing for a step that has passed, and the proposer drops the notes of
values that were lost in a sum.

**Tried.** The late `commit` sent its note again for the current step, with no gradient. On three
real workers, every `apply` then got the note of step 30, at step 59. But all three also saw the
sender in `declared` and `nonfinite`, which it had never said, and which makes a loss scale back
off. It also loses a second gradient, and a `Sampler` would read the note as one about that step's
batch. A false report is worse than a lost note, so this was not kept.

Joined to that worker's next note, a late one would reach `apply` as bytes that the program never
gave. Under a key that is no rank, it would break programs that index by rank. What is left is a
field of its own in `Update`. That is a new interface, which no present program reads, and it would
still lose the note of a worker that leaves or is always late.

A new kind of contribution, which carries only the note and counts as absent, was studied and not built. It avoids the false report. But a worker that is late for
the run's last step would then take one more step alone, and end with other weights. Each one would also reset the count of misses by which a slow worker earns a longer deadline.

**What no fix can do.** A step is decided before a late note exists, and no later step need come. So no design can promise delivery. Only the program knows whether its note
still holds for another step, and it has the fact that it needs: a note reaches every `apply` or none, its own included.

**Test.** `tests/worker/test_notes.py::test_a_late_note_reaches_nobody_and_its_sender_can_tell_and_give_it_again`
shows that.
