# One differing buffer threw away all that the other replicas had sent

Subject: Connectors. Rank 4. Fixed.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** The source then sent the whole state.

**Cause.** A mend fetched again each shard of a donor that had not vouched for the root.

**Fix.** Under an authority, the joiner offers its blocks' hashes, and the source sends those that differ. Doing so for
every pull was tried, and changed what an outvoted donor is credited with.

The program that showed it later failed once on a loaded machine, and its output was not kept. It then passed 32 of 32 runs, two to four at once on
three cores, so that failure is untraced. In the 20 whose output was read, no replica sent over 69 of the 102 MB, and some sent nothing.

**Cost.** The joiner hashes those shards once more.

**Test.** `tests/torch/test_torchft.py::test_a_buffer_that_differs_costs_none_of_the_other_replicas_blocks`
