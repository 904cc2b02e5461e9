# The note of a late gradient reaches nobody

Subject: Group. Rank 4. Open.

**Found by** an independent record of clients under faults, by a model. The manual says that every
worker's `apply` gets a note even if its gradient is left out. That holds only for gradients that
came in time. A `Sampler` is not harmed.

**Cause.** A worker sends nothing for a step that has passed, and the proposer drops the notes of
values that were lost in a sum.

**Tried.** Not built. Notes are by rank and belong to one step. Joined to that worker's next one, a
late note would reach `apply` as bytes that the program never gave, and a `Sampler` would put the
wrong batch back. It needs a field of its own in `Update`.

**Test.** `tests/known/test_group.py::test_the_note_of_a_late_gradient_reaches_the_others`
