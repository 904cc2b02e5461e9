# A handover passed its check on a volume that could not hold all the copies

Subject: Operators. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** Two of five workers saved, and the run stayed down.

**Cause.** Each checked the room for one copy.

**Fix.** Each counts the members that share its `handover_folder`. Separate folders on one volume are [still checked apart](unlike-folders-share-a-volume.md).

**Test.** `tests/start/test_notes.py::test_the_check_of_room_counts_all_on_the_volume_and_deletes_dead_drafts`
