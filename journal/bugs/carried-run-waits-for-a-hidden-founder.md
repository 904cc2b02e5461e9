# A run that holders carry waits for a founder behind NAT

Subject: Operators. Rank 3. Open.

**Found by** [an independent check on real processes](../the-series-under-faults.md), by a model, at 3256edaa.

**How it shows.** During a handover's drain, every trainer that can be dialled dies, and only one behind NAT saves. All are restarted with their disks, and so are the holders, but no run begins. Nothing is lost.
The hidden trainer says that more holders must come back. The holders say to start a trainer, even with an empty disk, which is the way out. `take-over` refuses the trainers that have no copy.

**Cause.** The last record names the only trainer as the founder, and the holders cannot dial it to vote. The other trainers have notes from the drain, so they wait for that founder. Only a trainer with no note asks the holders for their copy.

**What would mend it.** If the holders carry the run, a trainer whose note has no copy should do what one with an empty disk does. The holders' single votes keep that safe.

**Test.** `tests/known/test_handovers.py::test_holders_carry_a_run_whose_named_founder_is_behind_nat`
