# A new run could resume from the spare of a checkpoint that its user had deleted

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test, by a model. It came with e5a45b6.

**How it showed.** A save was killed, and the user deleted the folder to begin afresh. The new run was killed in its first save to that name, and then resumed with the former run's weights.

**Cause.** The spare lies beside the folder and outlasts it, so that a hook may clear the folder.

**Fix.** A run that began from no checkpoint deletes another run's spare when it saves to a folder that is missing or empty. A run that was resumed keeps it, since it may have come from that spare.

**Test.** `tests/torch/integrations/test_folders.py::test_a_deleted_folders_spare_is_read_only_by_a_run_that_came_from_it`
