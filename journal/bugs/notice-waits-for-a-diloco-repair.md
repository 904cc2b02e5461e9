# During a DiLoCo worker's repair, the save began 25 s after SIGTERM

Subject: Operators. Rank 2. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** The donors' machines vanished in the middle of the pull. `Replica` saved after 5 s.

**Cause.** Only a `commit` on the main thread gave a repair up for a notice. The sync thread, a holder's thread and
`poll` did not.

**Fix.** All of them do. Where another thread is the one to save, the next try waits up to 30 s for that.
The first fix missed a second case: the repair has succeeded, and the group stops before it takes the worker back. The
trainer was held until the next step. A notice now lets it go there too.

**Test.** `tests/torch/test_notice.py::test_a_notice_between_a_repair_and_the_next_step_ends_in_a_checkpoint`,
`tests/torch/test_notice.py::test_a_notice_ends_a_repair_whose_donors_have_fallen_silent`
