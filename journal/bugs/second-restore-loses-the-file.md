# A second restore kept a restarted run from its file

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test, by a model. A program restored its checkpoint, then a teacher's, and founded a run. That run counted as
unrelated, so every save went beside the file, and each restart went back to the same old step. Closing the earlier worker after the restore did the same.

**Cause.** The process remembered only the last state that it had held. It now remembers one for each step, until it founds a run.

**Test.** `tests/checkpoint/test_runs.py::test_a_restart_loop_keeps_its_file_current`
