# A lost founder that returned after a take-over could start a second run

Subject: Operators. Rank 2. Fixed.

**Found by.** Reading the code, by a model.

**How it showed.** A handover's founder was lost before it started, and `swarmfill take-over` named another. If the first was then started with its folder while the new run was down or out of reach, it founded from the handover's step.

**Cause.** It saw what every founder saw: a note that named it, and nobody who answered.

**Fix.** Every founder needs [the votes of a majority](../handover.md#who-may-found) of the old run's workers. A worker votes for one founder only, and not at all once it has entered the next run.

**Cost.** While most workers are late, the next run waits. `take-over --force` starts it without them. Like `recover`, that rests on an operator's word that a majority is gone.

**Tests.** In `tests/cli/test_handover.py`: `test_a_lost_founder_does_not_found_while_the_next_run_is_down` and `test_a_replaced_founder_gets_no_vote_from_a_worker_that_has_backed_another`.

**A first fix failed.** It let a vote move to a later founder, and an independent test then started two runs from the same votes. `test_a_vote_that_a_founder_may_have_used_is_not_given_again` covers that.
