# A stage after an early stop trained on a third of its data

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** The second stage used 24 of 72 samples.

**Cause.** A run that had not used all its epochs was taken for one that was interrupted.

**Fix.** The checkpoint records whether the program had ended the run. Other data then begins at its first epoch.

**Cost.** A program that breaks out of its loop, saves, and resumes on data of another length repeats epochs.

**Test.** `tests/torch/integrations/test_own_code.py::test_a_stage_after_an_early_stop_trains_on_all_of_its_data`
