# A worker's other ranks gave up while rank 0 waited for a closed job's machines

Subject: Connectors. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** With a machine 30 s late and a timeout of 10 s, rank 1 failed while it formed the process group. torchtitan's default is 300 s.

**Cause.** Only rank 0 waited in `Swarm`. The others went on to a collective, which has a timeout.

**Fix.** They wait in `Swarm` too, and look for rank 0's answer in the ranks' store: the process group's if there is one, and otherwise the launcher's. They
also get its refusal that way. A local socket would have needed a name that the ranks agree on, and a second way to notice that rank 0 has died.

**Test.** `tests/torch/connectors/test_starts.py::test_other_ranks_wait_in_the_swarm_until_rank_0_knows_how_to_start`.
