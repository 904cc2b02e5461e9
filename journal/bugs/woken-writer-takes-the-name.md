# A writer that woke at its rename made an earlier step current

Subject: Operators. Rank 2. Fixed.

**Found by.** A model, as what [its fix](save-beside-a-stuck-writer-is-never-restored.md) left.

**How it showed.** A writer was frozen for over 20 s between its last check and its rename, and another saved a later step
meanwhile. The first then took the name. The later step lay whole beside it, and `restore` does not look there. Each save
beside the frozen writer also lost 20 s of its notice.

**Cause.** A rename cannot be made to depend on which file has the name.

**Fix.** It can depend on its source. A writer renames its draft to a bid, `FILE.partial.ID.bid`, takes that ending off
all other drafts, looks at `FILE` once more, and renames its bid. The woken writer's rename then fails, and it compares
again. A withdrawn bid is an ordinary whole draft, so no state is lost if its writer never wakes. Nothing depends on the
renaming's turn any more, and the wait for that is 2.5 s. A frozen writer therefore costs another 12.5 s.

A hard link as the bid would have spared the draft its new names. But a crash could then leave `FILE.partial` as a link to
`FILE`, and the next pull writes into that.

**Cost.** One more rename and one listing of the folder for each save. A writer of 22d16f27 makes no bid, and is not stopped.

**Tests.** `test_a_writer_that_wakes_at_its_rename_leaves_the_later_step_current` and
`test_a_writer_that_is_frozen_in_both_turns_costs_under_half_a_notice`, in `tests/checkpoint/test_clean_up.py`.
