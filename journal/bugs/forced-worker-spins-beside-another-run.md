# A forced worker in a closed job spun in silence beside another run

Subject: Operators. Rank 3. Fixed.

**Found by** a model, while it merged the loops of a start into [one](../one-decider-for-starts.md).

**How it showed.** An operator ran `take-over --force` to undo an upgrade, but another machine had meanwhile restored the upgraded
run. The forced worker asked its neighbors without a pause until the force lapsed an hour later, and never said what it waited for.

**Cause.** The vote's loop saw that the vote was over, and left it to the closed list. That saw a live run, and went back to the vote.

**Fix.** A forced worker stays in the vote while it sees a live run. It names that run, and gives up after `founder_wait_s`.

**Test.** `tests/cli/test_second_runs.py::test_a_worker_that_is_to_undo_an_upgrade_does_not_join_a_run_restored_from_it`
