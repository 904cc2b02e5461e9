# With the core API's `period_s`, a link that the updates fill by three quarters can rest for good

Subject: Group. Rank 4. Open.

**Found by** playing the story of `test_a_sum_closes_at_its_deadline` with other seeds, by a model, in the simulator. It has not been tried on real processes.

**How it shows.** Updates of 280 MB are due every 3.2 s, and one link falls to 1 Gbit/s, on which each takes 2.35 s. In four seeds of eight that member counts in every step. In the others it misses two steps at once, is named, and has not counted again ten steps later. The rest keep their pace.

**Cause.** A gradient that is not deposited ahead, as streaming DiLoCo's are, leaves only after its commit, and the total comes back after that. The deadline is one period, so the member meets it only if the two ways happen to overlap. The plan that takes its stripes also has it send everything again.
While it rests it fetches the updates more slowly than they are made, and so is never near enough for a trial. Why it does so was not traced.

**Tried.** Nothing was built. A deadline of twice the link's time would keep this member, and would also have every step wait for it.

**Margins.** `test_a_sum_closes_at_its_deadline` has one of the seeds in which the member counts. The tests of a machine that stops and goes allow a lag of 13 syncs, and eight moments gave 9 to 14. Finding such a machine after 0.7 s of silence in place of 1 s gave 7 to 13.
But in one of three seeds of `noisy` machines 2.7% of the sound offers then came late, where 0.3% had, so the time was left as it is.

**Test.** `tests/known/test_sums.py::test_a_link_that_an_overlapped_update_fills_by_three_quarters_keeps_counting`
