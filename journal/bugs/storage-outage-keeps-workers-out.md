# Storage that was away kept workers and holders out of a live run

Subject: Operators. Rank 3. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** `train.py` exited at each restart while its bucket answered 503, and for good if the checkpoint
lacked an object. A holder whose volume was mounted 5 s late exited with status 2, which the unit never restarts.

**Cause.** Both needed the storage before they joined, though a join takes nothing from it.

**Fix.** `train.py` reads its checkpoints only if it is to found. The trial at the start only logs an outage. A holder
tries a failed checkpoint again after 5 s, and then at doubling intervals. The unit starts after remote file systems.

**Cost.** A mistyped folder or a wrong key no longer ends `hold` at once. It is logged as an error at the start, and at
each try.

**Test.** `tests/deploy/test_destinations.py::test_a_worker_joins_while_its_storage_is_away`,
`tests/outer/test_holder_storage.py::test_a_holder_holds_before_its_volume_is_mounted_and_saves_afterwards`
