# A resume with a data set of another length trained at a rate of 0

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** With one sample fewer, 48 of 96 further steps had no rate.

**Cause.** The sampler started again at epoch 0, and the schedule went on.

**Fix.** The new data set goes on at the same share of its epochs. Winding the schedule back lost, since only a
`LambdaLR` can be.

**Cost.** The samples of the epoch under way may be repeated or left out, since the two orders differ.

**Test.**
`tests/torch/integrations/test_resumes.py::test_a_schedule_ends_with_the_data_after_a_resume_with_another_length`
