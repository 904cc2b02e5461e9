# One slow route drives a sound region out, although a third region reaches both

Subject: Group. Rank 3. Open.

**Found by** an independent test, by a model, on real processes.

**How it showed.** The links between two regions fell to a tenth of the needed rate. One region then counted in 0 to 2% of the syncs for as long as that lasted. Its workers stood aside and pulled the state again, which loses unsent work if there is no sampler. A full cut of the same links cost nothing after 20 s.

**Cause.** A route that moves is blamed only if more than two members are needed to explain what is late. So its members are blamed one by one, and rest. A member that rests fetches from its own region, or from its one source, which is across that route.

**Remedy, not built.** [The judge](../fixed-roles.md#the-judge) blames a route whose ends keep pace elsewhere. A member must also try other regions before it gives up.

**Test.** `tests/known/test_pacing.py::test_a_slow_route_is_avoided_like_a_cut_one` slows only the streams, and shows that the route is not avoided.
