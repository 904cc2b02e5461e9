# A save during a move made the new folder fail to restore

Subject: Operators. Rank 4. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** The newest manifest was copied without its data. The error named the earlier ones, which restored.

**Cause.** The manual's order of copying is right only while nothing writes.

**Fix.** At first only the manual changed, to have the writers stopped. Now a reader also passes over a manifest that
was left behind, and warns with both steps. Three facts must show that: the manifest has no object at all, the next
checkpoint's note of origin says that its data was copied here, and that data arrived before the manifest. The later step
is still in the old folder. Data that is missing in any other way may be lost or on its way, and is refused by name as before.
So is a folder of 22d16f27, whose data has no such notes.

**Test.** `tests/checkpoint/test_pruning.py::test_a_folder_that_was_moved_beside_its_writer_restores_and_is_saved_on`, and the two after it.
