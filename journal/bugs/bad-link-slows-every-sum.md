# A black hole, a machine that stops and goes, or a thin uplink slowed every sync, unnamed

Subject: Group. Rank 3. Fixed.

**Found by** tests of failures on wide-area links, by a model. The black hole into a region was found by a review of the next design, by a model.

**How it showed.** Under streaming, the sound workers waited, and `status` named nobody.

| fault | sound workers train for | measured on |
| --- | --- | --- |
| Large packets out of one region vanish | 30 to 75% | real processes |
| Large packets into one region vanish | The syncs stop. | the simulator |
| One machine is frozen for 0.9 s of every second | about 80% | real processes |
| One worker sends at 2 Mbit/s, with syncs of 200 kB | 30% | real processes |

**Cause.** Heartbeats passed, so nobody was evicted. The leader looked for a single member at the end of every clogged stream, or for a link that it had timed as slow, and no link was blamed for
an update under 256 KiB that took under a second. These faults fit neither test. What ended one stalled sum was forgotten at the next step.

**Fix.** [Deadlines with a memory](../deadlines.md). A machine that stops and goes is named once the syncs have fallen behind because of it, which may take them to a lag of about 20.

**Tests.** `tests/lab/simulator/test_deadlines.py` has all four faults, among one to ten regions and behind NAT.
