# A save could overlook another writer, and stamp a mix or go on with no copy

Subject: Connectors. Rank 2. Fixed.

**Found by.** A model, reading for each point at which a writer can be paused. It came with b448a87.

**How it showed.** In tests that order the writers by hand, in three ways. A woken writer whose claim was removed wrote into a later save. One finished over the files of an earlier step that was saved in its pause. A writer that looked in for a moment made another drop its copy and save all the same.

**Cause.** Only claims and later stamps counted as a disturbance, and nobody asked whether the copy had been kept.

**Fix.** A renewed mark and any new stamp count too, and are looked for again after the stamp. A writer shows its claim again while it writes. A save whose copy was dropped begins again.

**Cost.** A woken writer shows itself within a second. What it writes before that, at the very end of another's save, can still go unseen.

**Test.** `tests/torch/integrations/test_writers.py::test_a_save_is_made_again_if_a_writer_with_no_claim_wrote_meanwhile`, `tests/torch/integrations/test_writers.py::test_a_writer_that_was_taken_for_dead_shows_that_it_still_writes`, `tests/torch/integrations/test_writers.py::test_a_woken_writer_does_not_finish_over_an_earlier_steps_files`, `tests/torch/integrations/test_writers.py::test_no_save_begins_without_a_spare_because_another_writer_looked_in`
