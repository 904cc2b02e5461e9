# Two workers wrote torchtitan's last checkpoint

Subject: Connectors. Rank 4. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A worker that paused near the end wrote it a second time, into the same folder.

**Cause.** The writer was whoever had rank 0 when its own loop ended, and a late worker had that once the first had left.

**Fix.** It is the trainer with the lowest rank in the step that ended the data, which every worker sees alike.

**Test.** `tests/torch/connectors/test_ends.py::test_only_one_worker_writes_the_tools_files_although_another_ends_as_rank_0`.
