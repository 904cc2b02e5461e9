# In a small region on tight links, one slow link can lower the pace for minutes

Subject: Group. Rank 3. Open.

**Found by** an independent test, by a model, on real processes.

**How it shows.** Nine streaming workers in three regions have links of 2.8 times the syncs' rate. One falls to half of that rate for 12 s. From 45 to 90 s after its repair the group trained for 79 to 94% of the time, against 91 to 97% with no fault.
Release 81ce9419 trained for 64 to 87%, and left up to five sound members out. Nothing is lost.

**Cause.** Without that member, the two other owners of its region need 2.5 times the syncs' rate, and one alone needs 4. The uplinks that feed an overloaded owner are then measured at its rate, and not at their own.
So they get fewer stripes or none, which overloads it further, and nothing lets them show their true rates again. `LinkRates.lower` disregards a fall that most of a region shares only if over four members share it.
Eight workers with cards of 1 to 25 Gbit/s also [repay their first backlog more slowly](../cost-since-81ce9419.md#after-the-fixes) than under 81ce9419, while more of their offers count.

**Tried.** Each row has three runs, and the first has six.

| change | training |
| --- | --- |
| none | 39 to 79% |
| [Long steps only beside stops](../waiting-out-stops.md), which is kept | 47 to 92% |
| ... and a region's only owner makes no route late, which is kept | 52 to 77%, and sound routes were blamed once, where they had been in every run |
| ... and only one of three members may be banned from owning, which is not | 58 to 74% |
| ... and instead [one edge makes no owner's link full](fast-link-is-measured-by-a-slow-neighbor.md), which is kept | 79, 79 and 94% |

**What a fix needs.** A rate that counts only if the receivers' links had room, which each receiver would have to report.

**Test.** `tests/known/test_pacing.py::test_a_link_that_was_slow_for_a_while_leaves_a_small_region_its_pace`. The two changes have `test_and_only_beside_a_machine_that_stops_and_goes` and `test_the_full_link_of_a_regions_only_owner_is_no_slow_route`, in `tests/lab/simulator/`.
