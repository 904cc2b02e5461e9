# A run that holders carry waited for a founder behind NAT

Subject: Operators. Rank 3. Fixed.

**Found by** [an independent check on real processes](../the-series-under-faults.md), by a model, at 3256edaa.

**How it shows.** During a handover's drain, every trainer that can be dialled dies, and only one behind NAT saves. All are restarted with their disks, and so are the holders, but no run begins. Nothing is lost.
The hidden trainer says that more holders must come back. The holders say to start a trainer, even with an empty disk, which is the way out. `take-over` refuses the trainers that have no copy.

**Cause.** The last record names the only trainer as the founder, and the holders cannot dial it to vote. The other trainers have notes from the drain, so they wait for that founder. Only a trainer with no note asks the holders for their copy.

**Fix.** If the holders carry the run, a trainer whose note has no copy does what one with an empty disk does. The holders' single votes keep that safe.
It first leaves the named founder 15 s, and offers itself only while most of the holders have yet to vote. The stories' judge now requires a start with no person in that case too.

A trainer that has a copy and is not the named founder still waits for that founder, or for `take-over`.

**Test.** `tests/start/test_carried.py::test_holders_carry_a_run_whose_named_founder_is_behind_nat`
