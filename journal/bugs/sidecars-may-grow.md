# A long check saw growing threads or memory, and one stall

Subject: Group. Rank 3. Open.

**Found by** an independent check under faults at ec9bbba2, by a model.

**How it shows.** The judge reported growth five times. In three of those, a sidecar gained 9 to 13 threads. It also reported one stall.

**Cause.** It is untraced. The judge [takes a new role's streams for growth](../../checks/README.md#what-remains), so some of this may be no leak.

**Tried,** at 784a3c2d. Three members with a state of 48 MB and striped sums served 200 joiners, two at a time. Each joiner was killed or stopped after 0.7 to 4 s.
From the 20th joiner to the last, two sidecars stayed at 28 to 33 and 23 to 26 threads, and at 140 to 144 and 133 to 139 MB. The trainer did not change at all.
So joins and deaths leak nothing. Cuts, repairs and recoveries were not tried.

**Test.** None. It took a long run of `checks/` under faults, and no shorter case is known.
