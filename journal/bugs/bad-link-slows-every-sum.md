# A black hole, a machine that stops and goes, or a thin uplink slows every sync, unnamed

Subject: Group. Rank 3. Open.

**Found by** tests of failures on wide-area links, by a model. The black hole into a region was found by a review of the next design, by a model.

**How it shows.** Under streaming, the sound workers wait, and `status` names nobody.

| fault | sound workers train for | measured on |
| --- | --- | --- |
| Large packets out of one region vanish | 30 to 75% | real processes |
| Large packets into one region vanish | The syncs stop. | the simulator |
| One machine is frozen for 0.9 s of every second | about 80% | real processes |
| One worker sends at 2 Mbit/s, with syncs of 200 kB | 30% | real processes |

**Cause.** Heartbeats pass, so nobody is evicted. The leader looks for a single member at the end of every clogged stream, or for a link that it has timed as slow, and no link is blamed for
an update under 256 KiB that takes under a second. These faults fit neither test. What ends one stalled sum is forgotten at the next step.

**Tried.** [Deadlines with a memory](../deadlines.md) mended all but the black hole into a region. They are not released, since they do worse beside slow links.

**Tests.** `tests/known/test_sums.py::test_a_bad_link_or_machine_costs_only_its_own_work` has the first three. The simulator's members know their links' rates, so it does not show the fourth.
