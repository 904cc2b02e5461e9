# One deletion in vain kept a later last save from making room

Subject: Operators. Rank 2. Fixed.

**Found by** an independent reading of the fixes, by a model.

**How it showed.** A deletion freed nothing, since something else had filled the disk. Later a deletion would have worked, but
the last worker's save was refused, and the disk had no room for a rescue file.

**Cause.** After a deletion in vain no writer deletes until a save has succeeded, and only a deletion can show that times have changed.

**Fix.** A last save that could not write a rescue file may try once more. A second marker records that, so a series of
preemptions cannot use up the history.

**Cost.** Under a snapshot, two earlier checkpoints may go in vain where one did.

**Test.** `tests/worker/test_last_copies.py::test_a_last_save_with_no_rescue_file_may_delete_once_after_a_deletion_in_vain`
