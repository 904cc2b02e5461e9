# A joiner that was cut off stayed stalled beside a neighbor that trained

Subject: Group. Rank 3. Fixed.

**Found by** the simulator, in seed 770002352 of 028297a. Every member of its last view had left,
and the run went on with a neighbor that had been restarted.

**Cause.** By its trace, that of [a standby whose members have
left](standby-never-asks-its-neighbors.md).

**Fix.** The same. The seed itself now plays another story.

**Test.**
`tests/lab/simulator/test_strangers.py::test_a_standby_whose_members_have_all_left_asks_its_neighbors`
