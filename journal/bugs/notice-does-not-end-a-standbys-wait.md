# A notice of preemption did not end `Standby.wait`

Subject: Operators. Rank 2. Fixed.

**Found by** a reading of the code, by a model.

**How it showed.** With the manual's handler, a standby waited on until it was killed. Its copy may be the run's last.

**Cause.** Only `commit` could be paused.

**Fix.** `wait` returns a `Worker` 5 s after the notice, so the manual's loop ends at once and saves. That worker is
promoted only if the program goes on with it. An exception lost: it would leave the `with` block, which closes the standby
before any save.

**Cost.** A standby whose program handles SIGTERM and carries on becomes a member. Under DiLoCo it asks to be one while it
saves.

**Test.** `tests/worker/test_save.py::test_a_notice_ends_a_standbys_wait_and_it_can_go_on`,
`tests/torch/test_notice.py::test_a_standby_with_the_last_copy_saves_on_its_notice`
