# A region behind a cut never asked the slower voter that reached it

Subject: Group. Rank 3. Fixed.

**Found by** an independent test, by a model. Under streaming, two regions lost their route, and a third with a slower link reached both. One region stayed out for as long as the cut lasted, or the whole run stood still.

**Cause.** A member that lacked an update kept only its fastest peers, before it looked at who had the update. Those were its neighbors, which lacked it too.

**Fix.** It chooses among those that are ahead. [A link that is too narrow for the updates](cut-beside-a-narrow-voter-stops-the-run.md) can still stop the run.

**Test.** `tests/lab/simulator/test_steps_end.py::test_a_region_behind_a_cut_takes_its_updates_from_a_slower_link`
