# Under Accelerate, a resume on another data set trained on none of it

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** After two epochs on one data set, `load_state` and `epochs(2)` on another used 0 of 96 samples, and ended
well.

**Cause.** [Going on at the same share of the epochs](resume-with-other-length-trains-at-zero.md) held also for a run that
had ended, or had no schedule.

**Fix.** Accelerate begins at the first epoch unless a schedule follows the data and [the saved run was cut short](second-stage-skips-new-data.md).
`Trainer` and Lightning keep the count of epochs in their own checkpoints, and go on with it.

**Cost.** None.

**Test.**
`tests/torch/integrations/test_resumes.py::test_an_accelerate_run_that_resumes_on_new_data_trains_on_all_of_it`
