# Seven of 20,000 simulated runs broke a promise

Subject: States. Rank 2. Fixed.

**Found by** 20,000 fresh seeds from 31000000 on, at f86e2af0. Of the 7,432 that had a wrong state, 698 stopped or asked, and 357 went on in silence.
Two seeds showed three faults of the product, which cost time or stopped a run. The other five were errors of the judge.

## The product

**31017408: two members pulled each other's step for ever.** Both had missed updates that nobody kept. A learner [asks for a later step then](survivors-pull-a-useless-step.md), but a member was not told to.
It pulled over 3,000 times, and its own copy was hardly ever on offer to `recover`. A member's `Behind` now names the least useful step too.

**The same seed: one of them then refused the recovered run.** Its sidecar's log was ahead of the recovered step, though its trainer could never reach that. A stranded member now compares the step that it holds.

**31007436: the lead moved to and fro every 3 s.** Three stable voters had lost all routes between them. Two other members got seats, and one of those took the lead. It heard all three, so it left the votes to them again.
Members without routes were kept only from new seats, and with five voters these had never lost theirs. The stable members now take the votes from others only if one of them has every route.

## The judge

**31013763 used a wrong state's gradient, in [a case that no design can tell](juniors-step-without-two-seniors.md).** Three newcomers behind one NAT began to differ at the very step at which the only open member left. No chain of workers then
led to the right copies behind other NATs, so the leader saw what it would have seen had they died. The judge knew of cuts and pauses, but not of walls. It now counts a copy as cut off if no chain of live workers could link it with those that took the step.
Such a senior must still save its state before it applies their update.

**31008817, 31013905, 31014004 and 31015353 had a stale mark.** The run was recovered from a wrong state whose worker had begun a pull, which had yet to write. When a state becomes the run's, the judge marks every worker anew, except those in a pull.
At 87b1b0e9 the next put-back hid that. Since then a state that was never overwritten is not copied back. The origin of a recovery is now right by definition, and so is checked at every step.

In 31017408 the simulated operator also waited for a joiner to offer a copy that it had begun to overwrite, which `recover` does not do.

**Cost.** None.

**Tests.** In `tests/lab/simulator/`: the last two of `test_patient_joiners.py`, `test_failed_routes.py::test_stable_voters_that_have_no_link_do_not_take_the_lead_back_from_two_others`,
`test_seniors.py::test_seniors_that_the_last_open_member_leaves_behind_a_nat_are_as_silent_as_dead_ones`, and `test_judge.py::test_a_state_that_a_run_is_recovered_from_is_right_although_its_pull_goes_on`.
