# With room for two files, the next pull still writes into a whole draft

Subject: Operators. Rank 2. Open.

**Found by.** A model, as what [its fix](next-pull-destroys-a-whole-draft.md) leaves.

**How it shows.** One pull fails at its rename, and the next at a write. The step that was whole in `FILE.partial` is gone, and
`FILE` stays. No pull had reported that step as saved.

**Cause.** To keep the draft beside `FILE` would leave no room for any later pull.

**Left to try.** The draft could take the name, if its header recorded any doubt or dispute that its pull had.

**Test.** `tests/known/test_copies.py::test_with_room_for_two_a_pull_that_fails_leaves_the_last_ones_whole_draft`
