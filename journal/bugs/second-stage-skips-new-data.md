# Under Accelerate, a longer second stage with a scheduler skips the first epochs of its new data

Subject: Connectors. Rank 2. Open.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** After two epochs on one data set, `load_state` and `epochs(3)` on another used 24 of 72 samples, with one
warning. 028297a used all.

**Cause.** [The saved place is compared with the new run's epochs](resume-on-new-data-trains-nothing.md). A checkpoint does
not say whether its own run had ended.

**Tried.** Nothing was built. Always to begin at the first epoch brings back [training at a rate of
0](resume-with-other-length-trains-at-zero.md). The checkpoint would have to hold its run's length. Loading only the weights
avoids it.

**Test.**
`tests/torch/test_integrations_alone.py::test_an_accelerate_run_that_resumes_on_new_data_trains_on_all_of_it[3-True]`
