# A fleet waits for a person if its founder is killed with the holders' votes

Subject: Operators. Rank 3. Open.

**Found by** a model's reading of its own fix.

**How it shows.** After a handover, the founder is killed outright between its last vote and the holders' admission. Every other machine then waits until somebody restores a holder's copy by hand. Nothing is lost.

**Cause.** The holders cannot tell a dead founder from one whose run trains out of their reach.

**Tried.** [A founder that fails with an error](failed-founder-spends-the-holders-votes.md) returns the votes, which a killed one cannot. Votes could be given again if no run took a step without most of the holders. That was not built, since a run now starts without them after `founder_wait_s`.

**Test.** `tests/known/test_holders.py::test_a_fleet_goes_on_after_its_founder_was_killed_with_the_votes`
