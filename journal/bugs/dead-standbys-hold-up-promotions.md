# Dead stable standbys held up the promotions for a second after a preemption

Subject: Group. Rank 4. Fixed.

**Found by** a run of fresh seeds, by a model. At 01f64e6, seed 910014601 has a gap of 3.04 s, where the manual says under 3 s.

**Cause.** Every trainer and two of five stable standbys died. When only standbys are left, the silent are evicted at once. But the two that voted had to wait for the roll call of the
next voters, and by then no trainer was left to be missed. So they got the usual second of grace, and counted towards `wanted_size` meanwhile.

**Fix.** Those that were to be evicted then still are, for as long as they stay silent. The gap is now 2.17 s.

**Tried first.** Evicting every silent member at once in a run with no trainer also mends the seed. A standby's pause of 1.2 s then left one voter of three, where it takes 2.4 s.

**Cost.** None.

**Tests.** The last two in `tests/lab/simulator/test_stable.py`.
