# A save deleted the whole draft that a failed pull had told the operator to rename

Subject: Operators. Rank 2. Fixed.

**Found by.** A reading of the fixes, by a model. A unit test then showed it.

**How it showed.** An hour after a pull had failed to rename `FILE.partial`, a worker's save deleted it.

**Cause.** Of dead writers' whole drafts, only those of saves got a name, since a pull's may be a mere copy of `FILE`.

**Fix.** A pull's gets one too, unless another file holds the same. The next pull [writes into it only if there is no room](next-pull-destroys-a-whole-draft.md), and a save that is short of room
still deletes it, so the error says to rename it first. To keep it then lost: with room for two checkpoints, one pull that was
killed during its sync would stop all later ones.

**Cost.** The save that finds such a draft reads it once.

**Test.**
`tests/checkpoint/test_writers.py::test_a_whole_draft_of_a_pull_gets_a_name_unless_it_is_a_copy`
