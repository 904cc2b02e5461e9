# With stripes, one fault can cost more than 3 s

Subject: Views. Rank 3. Open.

Found by a review of the project's own record, by a model. A sum that is interrupted takes its own time again,
and the deadlines of a trainer, a plan and a newcomer add up. Keeping the regions' sums would shorten the
second attempt, and was not built. The stall after loss at one member was not traced. Those after
[a firewall that forgot its connections](forgotten-streams-stall-a-sum.md) and [a returning member](returning-member-stalls-a-sum.md) are mended.

**Measured** in the simulator, with seven members. An owner dies at 10%, 40% and 70% of a step.

| update | usual step | gaps after a silent death | gaps after a kill |
| --- | --- | --- | --- |
| 500 MiB | 0.74 s | 1.6, 1.8, 2.1 s | 0.9, 0.9, 1.0 s |
| 2,000 MiB | 2.09 s | 2.9, 3.6, 4.3 s | 3.0, 3.0, 3.8 s |
| 4,000 MiB | 3.94 s | 7.2, 7.5, 7.5 s | 9.1, 7.5, 7.5 s |

**Tried.** The 9.1 s was traced. The new plan came 0.2 s after the kill. But the proposer's link to one witness
was busy for 3 s, so that witness never got the question about the dead member. Its lack of a complaint
was taken for reaching it, it became the proposer as a mediator, and the sum began a third time. Asking that a
mediator has echoed a beat from 2 s after the question gave 7.2 s, and changed none of the other five gaps at that size.
It was not kept: it was seen only in the simulator, it changes how partial partitions are survived, and the gap stays far over 3 s.
The repeated sum is the rest, and only keeping partial sums would shorten it.

**One cut link, partly mended.** The leader waited until the whole sum had stood still for 1.7 s, and then replaced every member's streams. A new leader forgot which link it was,
and stalled on it again. Now the two ends of a single clogged link give up their stripes once the sum is late, and each plan names them for the next leader.

| longest gap or sync | before | after |
| --- | --- | --- |
| A cut link, simulated, 500 MiB, at three moments of a step | 3.8, 4.7, 4.5 s | 2.5, 3.2, 3.1 s |
| A cut link among eight real workers with syncs of 36 MB | 3.4 s | 2.6 s |
| The leader's death, after that cut and another death | 4.9 s | 1.3 s, and 4.4 s without the names in the plan |

The real figures are of one run each, with slowed clocks on six busy cores. The cut still costs over 3 s at 500 MiB, since a link gets 1.4 s to open its streams before it is blamed.
The tests are in `tests/lab/simulator/test_bad_links.py`.

**Under streaming** a step carries at most five large syncs, and the overlap hides a fault: a simulated death among 40 raises the lag to 7. So this now concerns sums that trainers wait for, and runs whose overlap is spent. See [steady deals](../steady-deals.md).

**Why partial sums are still not kept.** A dead member's gradient must leave every stripe, so everybody has to receive a whole new total. Only the first half of the repeated sum could be saved,
which is about 0.15 s for a 7B model's syncs. Noticing a silent death takes 1 s.

**Not traced.** With 4,000 MiB, one simulated cut link left its two ends out of several steps, and then stopped the steps for over 20 s. The two lacked an update that had been proposed early,
and their whole copies filled the links. The simulator's updates look tiny to the rule that allows an early proposal, so a real run may not do this.

Test: `tests/known/test_witness.py::test_an_owners_death_late_in_a_long_sum_costs_one_short_gap`.
