# A resume loaded a new file of a killed save

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model. 028297a had it, and it came back with b448a87.

**How it showed.** A hook wrote `w-STEP.pt` into one folder, and the load hook took the newest. After a kill the resume had the weights of step 8 with the optimizer of step 4, in 2 of 2 runs.

**Cause.** Only the copy's files were compared, so a folder that had only grown counted as unchanged.

**Fix.** The copy is read if a mark is newer than the stamp and the folder has a file that the copy lacks.

**Cost.** It rests on file times. A file that the user adds between that kill and the resume is not seen, and the warning names the folder that was read.

**Test.** `tests/torch/integrations/test_writers.py::test_a_resume_does_not_see_a_new_file_of_a_killed_save`
