# The next pull destroyed a whole draft that could not be renamed

Subject: Operators. Rank 2. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** One pull failed at its rename and the next at a write. Step 80 had been whole on the disk, and step
15 remained.

**Cause.** Every pull wrote into `FILE.partial`, whatever that held.

**Fix.** A pull first gives a whole draft a name beside the checkpoint, and stops if it cannot. With room for only two
files [that would stop all pulls](whole-partial-is-deleted.md), so there
[the draft takes the checkpoint's name](whole-draft-goes-with-room-for-two.md).

**Test.** `tests/checkpoint/test_clean_up.py::test_a_pull_that_fails_leaves_the_last_ones_whole_draft`
