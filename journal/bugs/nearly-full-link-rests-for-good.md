# With the core API's `period_s`, a link that the updates filled by three quarters could rest for good

Subject: Group. Rank 4. Fixed.

**Found by** playing the story of `test_a_sum_closes_at_its_deadline` with other seeds, by a model, in the simulator. It has not been tried on real processes.

**How it shows.** Updates of 280 MB are due every 3.2 s, and one link falls to 1 Gbit/s, on which each takes 2.35 s. In four seeds of eight that member counts in every step. In the others it misses two steps at once, is named, and has not counted again ten steps later. The rest keep their pace.

**Cause.** A gradient that is not deposited ahead, as streaming DiLoCo's are, leaves only after its commit, and the total comes back after that. The deadline is one period, so the member meets it only if the two ways happen to overlap. The plan that takes its stripes also has it send everything again.
While it rests it fetches the updates more slowly than they are made, and so is never near enough for a trial. Why it does so was not traced.

**Fix.** A step now waits for a member for at least as long as summing it again would take, and a full link stays in the sums while the backlog is being repaid. See [fixed roles](../fixed-roles.md).

**Cost.** A step waits that much longer for a member that does not come.

**Test.** `tests/lab/simulator/test_blame.py::test_a_link_that_an_overlapped_update_fills_by_three_quarters_keeps_counting`
