# An outsider's `join` is refused if the one juror that it can dial is repaired meanwhile

Subject: States. Rank 4. Fixed.

**Found by** an independent test of the fixes, by a model. 028297a is refused too with steps of 2 s, and returns the flipped state with steps of 12 s.

**How it showed.** Of three jurors only one could be dialled, and its bit had flipped. The audit outvoted it and the joiner. The juror was repaired within 2 s, but `join` raised
"too few members vouched", which blames the hidden members: 7 times of 8 with steps of 9 to 12 s, and once of 3 with 2 s. Nothing is lost.

**Cause,** by reading. The repaired member is no juror until its next audited step. The wait for a witness ends after 10 s whatever a step takes, and `join` takes that refusal as final.

**Tried.** After a strike, a refusal only used up one of the four pulls. That mended steps of 12 s, but neither steps of 25 s nor a refusal in the first pull, and it delayed a true refusal by up to 20 s. It was not kept.

**Fix.** The verdict names the donor too. A joiner that was outvoted together with its donor tries again for two minutes, and no other refusal is delayed.

**Test.** `tests/lab/simulator/test_self_check.py::test_an_outsider_that_is_outvoted_with_its_proven_member_joins_although_steps_are_slow`
