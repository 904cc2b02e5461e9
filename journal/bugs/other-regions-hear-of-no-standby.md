# Members outside the leader's region did not hear of standbys

Subject: Views. Rank 4. Fixed.

**Found by** putting a test's old case back. A joiner that asked a member of another region than the leader's did not learn at once of the standby beside it, and fetched the first parts over the far link. It cost only time and traffic.

**Cause.** The list of standbys and joiners went from the leader to its children. A region's head is nobody's child, so the list never left the leader's own subtree.

**Fix.** The leader also tells each head. In 20 simulated joins through such a member, the share of the state that crossed the far link fell from between 0.100 and 0.133 to at most 0.017, which is what a join through the leader had.

**Test.** `tests/lab/simulator/test_swarm.py::test_a_joiner_takes_the_state_from_a_near_standby`
