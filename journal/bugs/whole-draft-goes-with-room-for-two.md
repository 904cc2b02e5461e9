# With room for two files, the next pull still wrote into a whole draft

Subject: Operators. Rank 2. Fixed.

**Found by.** A model, as what [its fix](next-pull-destroys-a-whole-draft.md) left.

**How it showed.** One pull failed at its rename, and the next at a write. The step that was whole in `FILE.partial` was gone.
A worker's whole draft was kept instead, and then left no room for any later save or pull.

**Cause.** A whole draft could only go beside `FILE`, where neither of the two made the other expendable.

**Fix.** A writer that has nothing else to delete gives that draft the name, and the earlier file then makes way. The draft
must supersede `FILE`, and its header must not say `doubted`, which a writer now records. It must also be of the run that is
being saved, since after a restore somebody may have gone back on purpose. A pull's draft that fails these tests is still
overwritten: with room for two, either it or `FILE` has to go, and only `FILE` was reported as saved.

**Tests.** `test_with_room_for_two_a_writer_that_fails_leaves_the_last_ones_whole_draft` and the two after it, in
`tests/checkpoint/test_clean_up.py`.
