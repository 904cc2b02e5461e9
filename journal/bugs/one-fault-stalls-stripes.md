# With stripes, one fault can cost more than 3 s

Subject: Views. Rank 3. Open.

Found by a review of the project's own record, by a model. A sum that is interrupted takes its own time again,
and the deadlines of a trainer, a plan and a newcomer add up. Keeping the regions' sums would shorten the
second attempt, and was not built. The stalls after one cut link, a firewall that forgot its connections, and
loss at one member were not traced. [A returning member's](returning-member-stalls-a-sum.md) is mended.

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

Test: `tests/known/test_witness.py::test_an_owners_death_late_in_a_long_sum_costs_one_short_gap`.
