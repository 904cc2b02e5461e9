# A killed worker's draft blocked a later handover

Subject: Operators. Rank 4. Fixed.

**Found by** an independent test, by a model.

**How it showed.** It stayed in the handover folder at its full size.

**Cause.** Each copy has another name, so no later writer found it.

**Fix.** The check for room deletes such drafts.

**Test.** `tests/start/test_notes.py::test_the_check_of_room_counts_all_on_the_volume_and_deletes_dead_drafts`
