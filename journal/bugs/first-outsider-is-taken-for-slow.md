# The first joiner from another hidden lab lost its first gradient, and was blamed for a slow link

Subject: Group. Rank 4. Fixed.

**Found by** a run of fresh seeds, by a model: seed 910009089 at 01f64e6. A staged story then showed it in 12 of 12 layouts.

**How it showed.** All members are behind one NAT, with one port forwarded, and they sum in stripes. A worker joins from behind another NAT. Its first step went
without it, and the proposer warned that its link "has become far slower than the others'".

**Cause.** Nobody knows that the older members are hidden until the newcomer has tried them. All the streams that stood still had the newcomer at one end, as a slow link's do.

**Fix.** A hidden member is not cut from a sum for that in its first four steps. The stalled sum goes through the proposer instead.

**Cost.** The step took no longer in those layouts, but for 0.05 s in one. If such a member's link does turn slow in those steps, the step waits for it.

**Test.** `tests/lab/simulator/test_nat.py::test_the_first_joiner_from_another_undialable_lab_is_not_taken_for_a_slow_link`
