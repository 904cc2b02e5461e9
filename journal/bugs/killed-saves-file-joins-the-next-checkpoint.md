# A file of a killed save counted as a part of the next checkpoint in that folder

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the connectors, by a model. Accelerate alone does the same.

**How it showed.** A hook of a save to one name calls its file by the step, and loads the highest. The worker was killed in the save of step 8. The resumed run saved at step 6, and ended. The next resume had the weights of step 8 and the optimizer of step 6, with nothing logged.

**Cause.** Nothing told the killed save's file from one that the program had added between saves.

**Fix.** A writer records the names that it finds. The next writer renames each file that is new since then, and was last written between that record and 5 s after the dead writer's last beat. A save that raises does so itself. The file is kept as `.swarmfill-stray-*`, with a warning, unless the save writes its name again.

**Cost.** A file that somebody else has put there in those seconds is renamed too. A writer of 22d16f27 left no record, so its files stay.

**Test.** `tests/torch/integrations/test_writers.py::test_only_the_new_files_of_an_unfinished_save_are_set_aside` and `tests/torch/integrations/test_folders.py::test_a_file_of_a_killed_save_is_no_part_of_the_next_checkpoint`
