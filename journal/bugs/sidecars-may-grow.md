# A long check saw growing threads or memory, and one stall

Subject: Group. Rank 3. Open.

**Found by** an independent check under faults at ec9bbba2, by a model.

**How it shows.** The judge reported growth five times. In three of those, a sidecar gained 9 to 13 threads. It also reported one stall.

**Cause.** It is untraced. The judge [takes a new role's streams for growth](../../checks/README.md#what-remains), so some of this may be no leak.

**Test.** None. It took a long run of `checks/` under faults, and no shorter case is known.
