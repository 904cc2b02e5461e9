# The founder's death in a run's first seconds stopped it, if most other founders were hidden

Subject: Group. Rank 3. Fixed.

**Found by** an independent test of the fixes to the group, by a model. With three open founders and nine hidden ones in nine labs, the
first was killed 0.7 s after the last was admitted, and the run needed `recover`.

**Cause.** [Trying the founders](hidden-founders-take-seats.md) left the first with the only vote. So the run began without the trials
once three founders could be dialled, and seated the others untried.

**Fix.** Founders are now [seated as they answer](founder-votes-alone-while-it-waits.md), so the start can wait for every trial. With
fewer than three that have answered, the first still votes alone, as in any pair. The proposer tries 32 founders at a time instead of four, and
the wait grows with their number, so a crowd's last ones are tried too.

**What lost.** Seating the untried last, in the founding's one record, gave the first seats to the nearest region.

**Cost.** A founding with a hidden member always waits for its trial, up to 2.5 s.

**Test.** `tests/lab/simulator/test_founding.py::test_the_founder_may_die_while_the_last_founders_are_being_tried`
