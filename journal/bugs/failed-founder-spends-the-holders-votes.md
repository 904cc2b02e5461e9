# A founder that failed at once spent the holders' votes, and the fleet waited for a person

Subject: Operators. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it shows.** After a handover, the first new machine has too little memory or a short data file, or finds the run finished. It wins the votes and then ends. Every other machine waits until somebody restores by hand.

**Cause.** Its checks came after the votes, and its run could begin and end before any holder had joined.

**Fix.** A start that fails before its run has begun returns the votes. A run that has begun takes no step until most of the holders are members, or `founder_wait_s` has passed. A founder that is killed outright between the vote and their joining still needs a person. See [the design](../ending-a-handover.md).

**Test.** `tests/start/test_spot.py::test_a_founder_that_fails_before_its_run_returns_the_votes`, `tests/start/test_spot.py::test_one_that_fails_after_its_run_has_begun_keeps_them`, `tests/lab/simulator/test_handover.py::test_the_next_run_waits_for_most_of_the_holders_but_not_for_ever` and `tests/cli/test_carried_runs.py::test_a_founder_that_fails_before_or_after_its_run_has_begun_harms_nobody`
