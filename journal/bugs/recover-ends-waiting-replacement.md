# A recovery ended the replacement that was waiting to join

Subject: States. Rank 1. Fixed.

Found by an independent test of recovery, by a model. A replacement had begun to load a stopped run. `recover`
moved its donor to a new run, which the joiner took for a stranger's, so it was refused.

A first join now asks every neighbor without naming a run. If all that it reaches of its own run have stopped
for good, and a neighbor is in one that has not, it starts again and chooses anew. That counts as one of a
join's four pulls. A member's repair still names its run, and follows only an operator's recovery.

Tests: `tests/lab/simulator/test_one_word.py::test_a_joiner_that_waits_in_a_stopped_run_joins_the_recovered_one`,
and
`tests/transfer/test_roster.py::test_a_stopped_run_is_taken_if_no_other_answers_and_given_up_once_one_does`.
