# A new proposer that has just caught up leaves one step unchecked

Subject: States. Rank 2. Fixed.

**Found by** an independent test of the fix for [new-proposer-skips-an-audit](new-proposer-skips-an-audit.md), by a model. It is what that fix leaves. 028297a has it too.

**How it shows.** A stable standby is paused for 0.7 s, and learns two steps at once. The proposer is killed late in the next step, and that standby succeeds it. A gradient from a bit that flips just then
counts in the step after: 4 times of 4 with real workers, and never in 10 controls.

**Cause,** by reading. A new proposer begins with the last step's time in hand, and one that has just caught up saw that step take none.

**Tried.** A new proposer's first plan asked for an audit if its own step had one and the hash is a trifle. The case then showed in 0 runs of 4, and the tests of spots passed. It has not been through the suite, and was not kept.

**Fix.** A worker that seals its state ([logged roots](../logged-roots.md)) reports that an audit costs it nothing, so every step is audited whatever the proposer has timed.

**Test.** `tests/lab/simulator/test_large_states.py::test_a_new_proposer_that_has_just_caught_up_skips_no_audit`
