# A writer that wakes at its rename makes an earlier step current

Subject: Operators. Rank 2. Open.

**Found by.** A model, as what [its fix](save-beside-a-stuck-writer-is-never-restored.md) leaves.

**How it shows.** A writer is frozen for over 20 s between its last check and its rename, and another saves a later step
meanwhile. The first then takes the name. The later step lies whole beside it, and `restore` does not look there.

**Cause.** A rename cannot be made to depend on which file has the name.

**Left to try.** The second writer could rename the first one's draft, so that its rename fails. A pull's draft would first
need a name of its own, or the woken writer could rename the next pull's unfinished file.

**Test.** `tests/known/test_copies.py::test_a_writer_that_wakes_at_its_rename_leaves_the_later_step_current`
