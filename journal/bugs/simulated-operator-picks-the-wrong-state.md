# The simulator blames the product for its own operator's choice

Subject: States. Rank 4. Open.

**Found by** a run of fresh seeds, by a model. Seed 5100120 fails, at af5287e too.

**How it shows.** Two members' `apply` differs from step 6 on, and the only voter dies. Of the survivors, six hold that state and two the right one.
`recover` refuses, as the manual says, and asks for `--from`. The simulated operator takes the state that most hold, and the judge fails the seed because
a right juror that had served longer was alive.

**Cause.** It is in the simulator. `--from` starts from the named state whatever the others hold, and the judge holds that choice to the standard of
the group's own verdicts. With the operator made to name the right juror, and nothing else changed, the seed passes.

**Tried.** The refusal now lists the longest-serving juror's state first, and the simulated operator follows it among the states that two have trained to. The seed still fails, as an
independent test by a model found. The right state is listed first, but one of its two holders is marked as only a copy, so the operator takes the other. The same list would
appear if that juror had flipped a bit and been copied. Seed 772001896 fails in the same way if it is played without claims and without flips inside `apply`, as it was when it was found.

**Tests.** `tests/known/test_stories.py::test_an_operator_who_is_asked_to_choose_takes_the_right_state` is expected to fail.
`tests/lab/simulator/test_self_check.py::test_a_run_whose_juniors_differ_is_recovered_from_its_senior` shows the case in which two seniors have trained to the right state.
