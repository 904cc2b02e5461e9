# A stalled worker dialled a replaced neighbor without pause

Subject: Group. Rank 3. Fixed.

**Found by** an independent test of the fixes to the group, by a model. It made 44 connections a
second for as long as it had no majority.

**Cause.** [Asking the neighbors](standby-never-asks-its-neighbors.md) remembered who had last
answered at each. When another worker answered in that one's place, the old address was kept, and
each answer made the node forget that it had dialled.

**Fix.** The neighbor takes the new worker's address. What is sent to a labelled address that no
member has goes over the link to whoever answered there.

**Test.**
`tests/group/test_addresses.py::test_a_neighbor_is_known_by_the_name_of_whoever_has_taken_its_machine`,
and the one before
