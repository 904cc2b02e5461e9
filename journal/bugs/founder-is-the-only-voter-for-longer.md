# The founder's death in a run's first seconds stops it, if most other founders are hidden

Subject: Group. Rank 3. Open.

**Found by** an independent test of the fixes to the group, by a model. Of four founders one was hidden, and the first was killed 0.7 s
after the last was admitted. The run needed `recover`, where at 028297a it went on.

**Cause.** [Trying the founders](hidden-founders-take-seats.md) left the first with the only vote for up to 2.5 s.

**Partly fixed.** The run does not wait for the trials once three founders can be dialled. The others are then seated untried, as at
028297a, and the case above passes. With three open founders and nine hidden ones in nine labs, a death before the trials have ended
still stops the run. With fewer than three open founders, the first still votes alone until then.

**Tried.** Seating the untried last passed that case too. But where all are open and arrive together, the first seats then went to the
nearest region, and two tests of a lost region or majority failed.

**Test.** `tests/lab/simulator/test_founding.py::test_the_founder_may_die_while_the_last_founders_are_being_tried`
