# A standby whose members had left never asked its neighbors

Subject: Group. Rank 3. Fixed.

**Found by** an independent test of checkpoints and recovery, by a model. After a pause of a few
seconds it said that the majority was lost, and could not be promoted.

**Cause.** `neighbors` served only the first pull. Afterwards a worker knew only the members of its
last view.

**Fix.** The sidecar beats to its neighbors, eight at a time, whenever it reaches no majority or has
lost its view. Those that answer from its run become its sources and donors. Adding them to the
trainer's pull alone lost, since a standby that still has a view never pulls. A name is dialled anew
only after silence, because a second link would displace the first.

**Test.**
`tests/lab/simulator/test_strangers.py::test_a_standby_whose_members_have_all_left_asks_its_neighbors`
