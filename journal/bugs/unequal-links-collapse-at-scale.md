# Many links that slow down at once cost a large group a minute of slow training

Subject: Views. Rank 3. Open.

**Found by** a test on separate machines, by a model, with syncs and links scaled to an eighth of a 7B model's, and packets of 60,000 bytes.

**How it showed.** Among 160 members, 24 were capped at 400 Mbit/s and six at 125, which stands for 1 Gbit/s. Training fell to 0 to 20% for the 100 s that were watched. Among 36 it fell to 10 to 53%.

**What is fixed.** About eleven unpaced streams burst into each slow link, which then resent as much as it delivered. Members that were too slow were also found one at a time.
Now [an uplink that overflows is paced](../full-links.md), and one plan leaves out all such members. Pacing every stream, in 49d96c2c, had hurt equal links.

**What remains.** With [steady deals](../steady-deals.md), 40 machines trained 86.5% in the minute in which eight links fell to 1.4 times the needed rate and a worker died. Six of the eight lost their stripes in one plan, and the other two up to 40 s later.
Each such change, and each return of a rested member, cost a step of 3.3 s for 2 s of training. An earlier state had trained 55% among 160, with a pause of 15 s at first.

**Among 160 machines,** at 07114ca5, 30 such links held training at 42.5%. They had lost their stripes after 4 s, in two plans. But single steps then took up to fourteen plans, each of which sent the totals again and filled those links further.
Some plans left out a slow member that had fallen silent, probably because its heartbeats were lost on its full link, and the next took it back. Many had the same roles as the last. The log does not give their reason, but lost streams would explain them. The lead also changed three times, probably for the same silences.

So under streaming a silent member is no longer taken back within a step, and lost streams call for a plan only every 20 s. Only the second has a test. **They are not enough:** [160 poorer machines](../where-the-time-goes.md#160-poorer-machines), on which a crowd had just spent the overlap, trained for 16.7% with them, and the lead changed five times in that minute. Each new silence still voids the sum, although the member's deposits have arrived. Keeping room for heartbeats on a full link would mend that.

**Tests.** The fixes are tested in `tests/group/test_link_meter.py`, `tests/group/test_exchange.py` and `tests/lab/simulator/test_slow_links.py`. None uses a real dropping queue.
`tests/known/test_group.py::test_links_that_slow_down_together_and_still_suffice_cost_one_sum_at_most` is expected to fail. It shows one long sum from the same trigger, and not the minute.
