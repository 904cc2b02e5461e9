# A joiner that met a founder just before it had published its state could be refused

Subject: States. Rank 3. Fixed.

**Found by** the project's own tests, once, on busy cores. A joiner was refused with "it is not a member with a verified state", and the founder went on waiting for it.

**Cause,** by reading. A joiner looks for a founder in spells of 10 s, and begins another spell only if it has met no member. A founder is a member a moment before it publishes its state.
Its refusal in that moment counted as meeting a member, but did not begin the 10 s again. So one that came at a spell's end was final. The failure did not repeat in 198 runs, which fits a window so short.

**Fix.** That refusal shows that the run exists, and begins the 10 s again, as any other sign of it does. It costs nothing.

**Test.** `tests/transfer/test_roster.py::test_a_founder_that_is_met_just_before_it_publishes_has_the_whole_patience`
