# A worker with nobody to ask for a witness used a whole core for 10 s

Subject: Group. Rank 3. Fixed.

**Found by** the simulator, in which no time passed and the seed never ended. It was the last
member, and had no neighbors.

**Cause.** The search was refused at once, and tried again at once.

**Fix.** It waits 50 ms for news between tries.

**Test.**
`tests/worker/test_life.py::test_a_search_for_a_witness_that_is_refused_at_once_does_not_spin`
