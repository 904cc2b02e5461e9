# Under Accelerate, a longer second stage with a scheduler skips the first epochs of its new data

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** After two epochs on one data set, `load_state` and `epochs(3)` on another used 24 of 72 samples, with one
warning. 028297a used all.

**Cause.** [The saved place is compared with the new run's epochs](resume-on-new-data-trains-nothing.md).

**Fix.** The saved sampler already holds its run's number of epochs, also in checkpoints of 028297a. Other data goes on at the
same share only if that number is this run's and was not reached. Anything else is a new stage, which begins at its first
epoch. Its schedules go on from their loaded state at this program's pace, as in Accelerate alone. They had kept the former
data's pace, which was wrong too.

**Options that lost.** Always to wind a `LambdaLR` back would replay one that was written for both stages. Never to do so brings
back [training at a rate of 0](resume-with-other-length-trains-at-zero.md). It is wound back only if it would reach 0.

**Cost.** A stage that was stopped early, and is followed by one of as many epochs on other data, cannot be told from a resume
on a changed data set, and is taken for that, with a warning.

**Test.**
`tests/torch/integrations/test_resumes.py::test_an_accelerate_run_that_resumes_on_new_data_trains_on_all_of_it`,
`test_a_second_stage_goes_on_with_its_schedule_as_accelerate_does` and `test_a_schedule_that_is_made_for_the_new_data_ends_with_it`
