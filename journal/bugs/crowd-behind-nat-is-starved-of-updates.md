# A crowd that could not dial itself took over a minute to join

Subject: Views. Rank 3. Fixed.

**Found by** an independent test, by a model. No release had it.

**How it showed.** Twenty joiners behind a firewall that drops connections started beside a lone, open founder. They had the state after 8 s, and the last was a member after about 70 s, where 81ce9419 took 10.

**Cause.** [The founder names the whole crowd](../one-wave.md), so a learner shared its updates with peers that it had never reached. It waited 2 s for each in turn, and the first one's rest was over before it had come to the last.

**Fix.** Once a peer has been late without ever answering, a learner asks only those that have answered. It pings all the others twice a second while it fetches, and shares with each that replies. So the crowd waits once.

**Cost.** Such a crowd's first update still comes about 2 s late. In a sound crowd, one dead peer may send a learner to the members until its pings are answered.

**Tests.** `tests/group/test_sharing.py::test_learners_that_cannot_be_dialled_cost_each_other_one_wait` and the one after it.
