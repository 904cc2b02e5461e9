# A member that replays inside `commit` does not hear its notice

Subject: Operators. Rank 2. Open.

**Found by** an independent test of the fixes, by a model, 2 times of 2. 028297a fails too.

**How it shows.** Of three equal workers (`apply` 0.2 s, gradient 0.1 s), one is suspended for 25 s and gets SIGTERM as it wakes.
`commit` returns 44 to 46 s later, and not within the promised 5 s, so a notice of 30 s ends with no save. State is lost only if the
others go without saving too.

**Cause.** A call pauses when it finds no news, and a replay always has some. `Engine._standby_must_save` also pauses after a
published step, but [only for a standby](lagging-standby-never-hears-its-notice.md).

**Not tried,** for lack of time: the same pause for a member that replays.

**Test.** `tests/worker/test_save.py::test_a_notice_ends_the_replay_of_a_member`
