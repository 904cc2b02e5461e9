# Instances that joined after `handover` had looked at the group became its electors

Subject: Operators. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** Two named trainers had folders, and no holder carried the run. Three instances of a pool joined at the command's question, or during the drain. The command succeeded, and the next founder waited for their votes for good.
If the named trainers died in the drain, the run still ended, and its only copy was a rescue file on an instance. A named joiner with no `handover_folder` did the same.

**Cause.** The command judged from its survey who could keep a copy, but the leader took the electors from the view at the end.

**Fix.** Each member declares whether it keeps a copy, and the leader [cancels a handover](../ending-a-handover.md#when-the-holders-go-during-the-drain) unless a named holder is left or every trainer keeps one. The command names those that do not.
That replaces the request's `trainers_keep`. Beside a holder, instances come and go as before.

**Cost.** A member's entry in the log has one more byte, and `status --json` has the key `keeps_copy` for each member. A handover with no holders is also cancelled if all its trainers are dropped, where it used to wait for one.
If an outage hides the holders from the survey, and an instance then joins, the operator must repeat the command.

**Tests.** `test_a_run_does_not_end_with_electors_that_keep_no_copy` and `test_trainers_may_come_and_go_in_a_drain_if_they_or_the_holders_can_save` in `tests/lab/simulator/test_handover.py`,
and `test_a_joiner_at_the_prompt_that_keeps_no_copy_is_named_and_the_run_goes_on` in `tests/cli/test_handover.py`.
