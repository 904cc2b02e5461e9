# A member that replays inside `commit` does not hear its notice

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test of the fixes, by a model, 2 times of 2. 028297a fails too.

**How it shows.** Of three equal workers (`apply` 0.2 s, gradient 0.1 s), one is suspended for 25 s and gets SIGTERM as it wakes.
`commit` returns 44 to 46 s later, and not within the promised 5 s, so a notice of 30 s ends with no save. State is lost only if the
others go without saving too.

**Cause.** A call pauses when it finds no news, and a replay always has some. It also paused after a
published step, but [only for a standby](lagging-standby-never-hears-its-notice.md).

**Fix.** Any call that has applied an update heeds an overdue notice before it applies another. That also gives up a repair in the
middle of its replay, which was as deaf. With three real workers as above, the save came after 5.2 s instead of 42.9 s. One that
trained on instead caught up with the same bytes.

**An option that lost,** by reading. The standby's pause after each published step would also end an ordinary `commit` whose `apply`
is slow. A program that trains on after its notice would then lose every other gradient.

**Cost.** It saves the step that it has reached. `poll`, which a notice never ends, still applies all that has arrived.

**Tests.** In `tests/worker/test_save.py`: `test_a_notice_ends_the_replay_of_a_member`, `test_a_notice_ends_the_replay_of_a_repair`
and `test_a_slow_apply_after_a_notice_does_not_cost_its_commit`.
