# Of two members, a busy voter resigned in favor of one that had just died

Subject: Group. Rank 1. Fixed.

**Found by** an independent test of the fixes to the group, by a model. The voter's trainer was busy for 8 s, and the other member
died silently 3.4 to 4.5 s into that. The voter was dropped, and the run stopped until `recover`. 028297a does the same.

**Cause.** The roll call was skipped when one member or only the silent were left, as if there were no choice. A leaver has none,
but a voter that resigns can stay.

**Fix.** A voter that resigns always waits for the roll call. If its heir is evicted meanwhile, it is the last member and is kept.

**Cost.** A round trip before it is dropped, or the time of a gradient that is ahead of the answer.

**Test.** `tests/lab/simulator/test_last_step.py::test_a_busy_voter_does_not_resign_in_favor_of_a_member_that_has_just_died`
