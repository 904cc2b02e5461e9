# Many links that slow down at once cost one long step

Subject: Views. Rank 3. Open.

**Found by** a test on separate machines, by a model, with syncs and links scaled to an eighth of a 7B model's, and packets of 60,000 bytes.

**How it showed.** Among 160 members, 24 were capped at 400 Mbit/s and six at 125, which stands for 1 Gbit/s. Training fell to 0 to 20% for the 100 s that were watched. Among 36 it fell to 10 to 53%.

**The first fixes.** About eleven unpaced streams burst into each slow link, which then resent as much as it delivered. Members that were too slow were also found one at a time.
So [an uplink that overflows was paced](../full-links.md), and one plan leaves out all such members. Pacing every stream, in 49d96c2c, had hurt equal links.

**Among 160 machines,** at 07114ca5, 30 links at 1.4 times the needed rate still held training at 42.5%, and at 16.7% on [poorer machines](../where-the-time-goes.md#160-poorer-machines). Single steps took up to fourteen plans, and the lead changed up to five times in a minute.
The links' rates were measured 1.8 times too high, their downlinks dropped the heartbeats, members that caught up overflowed them further, and the leader took each silence for a cut route. [All of that is mended](../slow-links-at-scale.md).
On the same 160 machines, training in that minute rose from 72.6% to 91.4%, where a calm group had 92.3%.

**What remains.** The step that meets the slowdown takes 3 to 7 s. The overlap hides most of that, unless it is already spent: one such run trained for 79%. Slow members used to rest in turn, so that 8 to 18% of the group's offers waited for a later sync.
With [fixed roles](../fixed-roles.md) that is [under 2%](../pacing-on-machines.md), but the trainers wait for 4 to 5% of their time, where they waited for 2%.

On one machine, eight workers with cards of 1 to 25 Gbit/s and syncs of 36 MB had 77 to 88% of their offers count in their own sync, where 87b1b0e9 had all. Both trained for 98%.
[On 160 starved machines](../last-machines.md), a group trained for 75% with no fault and 72% beside the slow links. Members that were too slow were planned in and left out again in step after step.

**Tests.** The fixes are tested in `tests/group/test_link_meter.py`, `tests/group/test_exchange.py`, `tests/lab/simulator/test_slow_links.py` and the two `test_tight_links.py`. None uses a real dropping queue.
`tests/known/test_group.py::test_links_that_slow_down_together_and_still_suffice_cost_one_sum_at_most` is expected to fail. It shows the one long sum.
