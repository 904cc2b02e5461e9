# A power cut could take the name of a rescue file

Subject: Operators. Rank 2. Fixed.

**Found by.** A reading of the code, by a model.

**How it showed.** Only by reading. The earlier files of its series were deleted before its own name was on the disk.

**Cause.** The new folder's parent was not synced, nor was the folder of a damaged state's file.

**Fix.** Both are synced before anything is deleted.

**Test.** `tests/worker/test_last_copies.py::test_a_rescue_files_name_and_that_of_its_folder_are_synced`
