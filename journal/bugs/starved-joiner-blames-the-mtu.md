# A starved joiner's refusal blames the MTU

Subject: Operators. Rank 4. Fixed.

**Found by** an independent test, by a model. On an overloaded host no block came for 10 s, and the refusal advised comparing MTUs.

**Cause.** Any such silence from members that answer was put down to the path.

**Fix.** The pull counts the gaps between its own ticks, and names the overload if they make up a quarter of the wait. It cannot see a
donor's load, so the other message mentions that too.

**Test.** `tests/worker/test_troubles.py::test_a_starved_joiners_refusal_does_not_blame_the_mtu`
