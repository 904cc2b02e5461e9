# A file of a killed save counts as a part of the next checkpoint in that folder

Subject: Connectors. Rank 2. Limit.

**Found by.** An independent test of the connectors, by a model. 028297a had it too. 15b6992 mended only the resume that follows the kill.

**How it showed.** A hook of a save to one name calls its file by the step, and loads the highest. The worker is killed in the save of step 8. The resumed run saves at step 6, and ends.
The next resume has the weights of step 8 and the optimizer of step 6, with nothing logged.

**Cause.** None of the program's files is deleted. Once a later save is whole, nothing tells the killed save's file from one that the program has added between saves.

**Tried.** Nothing.

**Outcome.** Accelerate alone leaves the same files, which the test shows. To delete such a file would risk one of the user's. The manual tells a hook to clear its own.

**Test.** `tests/torch/integrations/test_folders.py::test_a_file_of_a_killed_save_stays_as_it_does_under_accelerate_alone`
