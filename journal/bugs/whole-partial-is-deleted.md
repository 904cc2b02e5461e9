# A save deleted the whole draft that a failed pull had told the operator to rename

Subject: Operators. Rank 2. Fixed.

**Found by.** A reading of the fixes, by a model. A unit test then showed it.

**How it showed.** An hour after a pull had failed to rename `FILE.partial`, a worker's save deleted it.

**Cause.** Of dead writers' whole drafts, only those of saves got a name, since a pull's may be a mere copy of `FILE`.

**Fix.** A pull's gets one too, unless another file holds the same. With room for two checkpoints, one pull that was
killed during its sync would then stop all later ones, so there [the draft becomes the checkpoint](whole-draft-goes-with-room-for-two.md).

**Cost.** The save that finds such a draft reads it once.

**Test.**
`tests/checkpoint/test_writers.py::test_a_whole_draft_of_a_pull_gets_a_name_unless_it_is_a_copy`
