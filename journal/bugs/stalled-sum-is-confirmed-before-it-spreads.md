# After a stall, a sum in stripes was confirmed before two thirds of the members held it

Subject: Group. Rank 2. Fixed.

**Found by** a review of the next design of the sums, by a model, and then played in the simulator. It was not tried on real processes.

**How it showed.** The streams to two of five members failed, and their links were so slow that a copy of the update took 16 s. After about 9 s the step was confirmed without them, and they were not named.
The other three then left, and were killed 10 s later. The two said `majority`, and were one step behind what had been confirmed. A real leaver would have written that step to a rescue file.

**Cause.** Voters did not wait for a sum in stripes to spread, since the leader proposes it only once two thirds of the members hold it. But once a sum has stalled, `SumCoordinator.collect` proposes
any total that the leader holds, and `_escalate` may leave out every other member.

**Fix.** If over a third of the members lack the total, the record says that it `is_scarce`. Voters then treat it as they do a whole update: they accept it once it has reached every member that is heard and does not rest.

**Cost.** Such a step waits for the copies, which took 25 to 57 s in all on those links. If over a third of the members are heard and can receive no update at all, no step is confirmed, as with whole updates.

**Test.** `tests/lab/simulator/test_slow_heirs.py::test_a_sum_that_has_stalled_is_not_confirmed_before_it_has_spread`
