# The note of a late gradient reaches nobody

Subject: Group. Rank 4. Open.

**Found by** an independent record of clients under faults, by a model. The manual says that every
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

**Test.** `tests/known/test_group.py::test_the_note_of_a_late_gradient_reaches_the_others`
