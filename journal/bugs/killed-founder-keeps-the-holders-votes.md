# A fleet waits for a person if its founder's machine dies with the holders' votes

Subject: Operators. Rank 3. Open.

**Found by** a model's reading of its own fix.

**How it shows.** After a handover, the founder and its sidecar are killed together, between its last vote and the holders' admission. Every other machine then waits until somebody restores a holder's copy by hand. Nothing is lost.

**Cause.** The holders cannot tell a dead founder from one whose run trains out of their reach.

**Tried.** A founder that [fails with an error](failed-founder-spends-the-holders-votes.md), or [whose sidecar outlives it](preempted-founder-keeps-the-votes.md), returns the votes.

A vote was also made to lapse after 30 s in which its candidate had not been heard. This entry's test then passed, and `tests/start/test_spot.py::test_one_that_fails_after_its_run_has_begun_keeps_them` found two live runs, so that was undone. No other time can help. A run starts without the holders after `founder_wait_s`, and they hear the same from it as from a dead founder.

**What is left to try.** Votes could lapse if no run took a step without most of the holders. A holder would then also have to refuse every run but the one that has its vote, and a run whose holders are gone for good would never start.

**Test.** `tests/known/test_holders.py::test_a_fleet_goes_on_after_its_founder_was_killed_with_the_votes`
