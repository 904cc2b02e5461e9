# Leavers are killed before heirs on slow downlinks have the votes or the last step

Subject: Group. Rank 1. Limit.

**Found by** an independent test of the fixes to the group, by a model. Of five members with updates of 4 MB, two had downlinks of
2 Mbit/s. The other three got SIGTERM, and SIGKILL 10 s later. The run stopped with 2 of 5 voters. The leavers had been told of step 17,
and the survivors held step 16. bd4d5ae does the same.

**Cause.** The three fast voters are a majority, so they confirm a step that the heirs lack. Its update takes 16 s to cross, and the
record that hands the votes over comes after it. In the simulator that record is decided 1.2 s after the notice and the leavers linger,
but the kill loses what they have yet to send.

**When.** The notice was moved through a step by the second, with updates that take 16 s. With a notice of 10 s, the run stops if it
comes in the first 6 s of the crossing. With one of 25 s it never does. So only a notice that is shorter than the rest of the crossing fails.

**Tried.** The update cannot cross within the notice, so a step was counted as chosen only once every voter that is heard had voted.

| rule, for 39 moments of a notice of 10 s | a confirmed step is lost | the run stops | a step with `aaabc` as regions |
| --- | --- | --- | --- |
| A majority | 11 | 12 | 0.287 s |
| Every voter that is heard | 0 | 12 | 0.326 s |

It was not kept. The run stops just as often, since a majority has accepted the step and the heirs may put no other in its place. It does
nothing for heirs without a vote, it puts the slowest voter into every step, and
`test_links_that_heal_one_after_another_cost_nobody_its_place` failed with it. [Votes that overtake](vote-waits-behind-a-gradient.md) do
not help either: the heirs need the update itself.

What is left is to spread an update first, accept it only once the heirs hold it, and withdraw it at a notice. That changes how every step
is agreed, and was not built. An heir also asks a second member for an update that is slow to come, which then shares its downlink.

**Test.** `tests/lab/simulator/test_safe_stops.py::test_leavers_that_are_killed_while_the_heirs_downlinks_are_full_cost_one_step`

The simulator used to deliver all that a killed process had queued. It now loses that, as
`tests/lab/simulator/test_last_step.py::test_a_kill_loses_what_was_still_queued` shows. Its random stories have no links as slow as this.
