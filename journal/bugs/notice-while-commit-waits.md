# A notice of preemption was never acted on while `commit` waited for a lost majority

Subject: Operators. Rank 1. Fixed.

**Found by.** An earlier independent test, by a model.

**How it showed.** Two of three workers died, and the third got SIGTERM. Its handler set a flag, as the manual says, but
`commit` never returned, so nothing was saved. Under both DiLoCos the trainer waited for its sync thread in the same way.

**Cause.** The worker did not know of the signal, and its wait had no end.

**Fix.** The worker puts a handler in front of the program's. Five seconds after a notice, the engine suspends the flow
at a point where the state is whole, and `commit` returns. Under DiLoCo the trainer leaves its wait once the group has
stopped. The options are in [notices.md](../notices.md).

**Cost.** A program with a SIGTERM handler has its waits cut into quarters of a second. After a notice, a step that
waits over 5 s costs one gradient. A DiLoCo worker that has given up can only save.

**Test.**
`tests/worker/test_save.py::test_a_notice_ends_a_commit_that_waits_and_the_worker_can_go_on`,
`tests/torch/test_notice.py::test_a_survivor_with_no_majority_saves_on_its_notice`
