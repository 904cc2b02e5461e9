# Under two cuts between regions, one region's work did not count

Subject: Group. Rank 4. Fixed.

**Found by** a review of the design of the sums, by a model, in the simulator.

**How it showed.** Of four regions, A cannot reach B, and C cannot reach D. Every region has a path to every other, and the group went on. But the region that the leader could not reach counted in no sync
for as long as the cuts lasted. Without a sampler, work that has waited for eight rounds is dropped.

**Cause.** No region reaches all the others. The leader must hear a member's description, and a stripe took no detour through a third region.

**Fix.** If a whole region stays silent, a witness reaches it, and no better leader is found, the log names a **relay**: that region's head hangs below the head of the witness's region. Parts, plans, tallies and records then use the trees as they are.
The leader goes on calling those members, so it sees the route return. Each of their stripes climbs through the relaying region, and only the leader's region holds roots, since its routes are the ones that are known to work.

Among 8 to 28 simulated workers the region counts again 5 to 8 s after the cuts, the lag stays under 10, and 6.1 to 6.9 syncs' worth cross between regions, where a calm run has 6.

**What it does not do.** Nobody in such a region can go round its parent, so a late head costs the whole region that step. Its joiners get no rank until the leader hears them, and a region two relays away is still left out and named.

**Test.** `tests/lab/simulator/test_relays.py`
