# One slow route drives a sound region out, although a third region reaches both

Subject: Group. Rank 3. Fixed.

**Found by** an independent test, by a model, on real processes.

**How it showed.** The links between two regions fell to a tenth of the needed rate. One region then counted in 0 to 2% of the syncs for as long as that lasted. Its workers stood aside and pulled the state again, which loses unsent work if there is no sampler. A full cut of the same links cost nothing after 20 s.

**Cause.** A route that moves was blamed only if more than two members were needed to explain what was late. So its members were blamed one by one, and rested. A member that rested fetched from its own region, or from its one source, which was across that route.

**Fix.** The senders report the edges that carry less than the sums need, and such a route is avoided like a cut one. Filler shows when it has healed, so a route that was cut before an outage comes back soon after that too. A member that trails also asks further regions. See [the design](../slow-routes.md).

**Cost.** Each tick reads the sockets of a member's edges once more, and an avoided route carries filler at up to twice its need.

**Tests.** `tests/lab/simulator/test_slow_routes.py`, `tests/group/test_crossings.py` and `tests/group/test_sounder.py`.
