# Without a sampler, a sound worker's work was dropped after the syncs had gone without it

Subject: Training. Rank 2. Fixed.

**Found by** [a check of the sums under faults](../the-series-under-faults.md), by a model, once, on starved cores.

**How it showed.** Of five workers, one shared a region with the leader, whose link became thin. 128 of the sound one's samples never reached some of the parts.

**Cause.** Its record shows four things in a row, in rounds of 24 syncs.

1. The only late edge was between it and the leader, and the leader [blamed the other end](thin-leader-blames-its-neighbor.md). It rested for 4 s, and for 16 more since the syncs were behind: 70 syncs.
2. It then counted in only 3 of 17 syncs, probably since it took its own uplink for thin.
3. Its connections were reset. That was a second miss, so it rested for twice as long: 98 syncs, and some more to start its offers again.
4. Some parts had then missed eight rounds, and a trainer with no sampler dropped work of that age.

The first three are guesses, which should cost only time. The fourth made them cost work, and would do so for any rest if rounds are short enough. So no bound on the rests could have mended it.

**The options.** The rule was meant against stale offers, and had never been measured. But a part that misses a sync still takes in the group's move, so its unsent work always lies on the group's latest weights, and training corrects it.

A character model of 36,000 weights was trained by DiLoCo with the default outer settings, in rounds of 20 steps. One worker's offers were left out for some rounds. Each cell has the loss just after its return and 20 rounds later, as the mean of three seeds.
The script was a plain float32 model of the rule, and not the product's code.

| workers | left out in rounds | dropped after eight | kept, with a weight of 8 / rounds | **kept in full** | the offer's size, in usual ones |
| --- | --- | --- | --- | --- | --- |
| 3 | 3 to 20 | 2.692; 2.451 | 2.690; 2.452 | 2.673; 2.443 | 5.7 |
| 3 | 40 to 102 | 2.248; 2.163 | 2.254; 2.162 | 2.229; 2.140 | 9.0 |
| 3 | 10 to 216 | 2.094; 2.042 | 2.099; 2.045 | 2.079; 2.020 | 15.7 |
| 8 | 3 to 20 | 2.502; 2.260 | 2.503; 2.261 | 2.499; 2.258 | 5.2 |
| 8 | 40 to 102 | 2.042; 1.997 | 2.042; 1.997 | 2.040; 1.991 | 8.0 |
| 8 | 10 to 216 | 1.921; 1.905 | 1.921; 1.906 | 1.919; 1.900 | 13.0 |

A first trial forgot that missed moves are taken in. Old work in full then raised the loss from 2.40 to 2.62 for some rounds, which nearly chose the lower weight.

**Fix.** The rule is gone. The screening allows an offer more for having more steps, so that allowance now ends at eight rounds' steps, and no offer can be larger than before. Sound offers grew with the root of their age, and would reach that limit after some thousands of rounds. They are then clipped.

**On real processes,** five workers in three regions ran rounds of four syncs, while routes dropped large packets. With the old rule, one worker was left out for 19 rounds, and 102 samples never reached every part.
Without it, three were left out for 19 to 24 rounds, and all 2,002 samples that were checked arrived. Each is of one run.

**A pull** [lost such work too](pull-drops-unsent-work.md). A link at a quarter of the needed rate caused one in the same set-up, and cost 24 samples.

**A handover** waited 5 s for a member that missed the sums, and a rest may last 76 s. So each rest now ends when a drain begins. A member that is late again in the drain is [waited for](drain-drops-a-late-workers-steps.md).

**Tests.** `tests/outer/test_books.py::test_work_counts_however_long_the_syncs_have_gone_without_it` and the next, and `tests/lab/simulator/test_deadlines.py::test_a_rest_does_not_outlast_the_drain_of_a_handover`
