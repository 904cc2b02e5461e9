# A joiner whose `apply` is not separable fetched every byte three times

Subject: Group. Rank 4. Fixed.

**Found by** runs of fresh seeds, by a model: seeds 772001772 and 1300019590.

**How it showed.** Five such joiners behind one narrow link took 108 s. A lone one had no rank 10 s after its `join` began, which had [a second cause](dialable-newcomer-waits-for-knocks.md).

**Cause.** Such an `apply` spoils the common state at the first update, but only the last check found that out, after the last byte. A flipped bit looks the same, so the joiner rolled a second time, again to the last byte, before it pulled at one step.

**Fix.** The second roll compares the common state with its donor's at every step, and ends at the first difference. In the two seeds it lasts 0.4 to 1.3 s, against 1.9 s and 25 to 45 s. The five joiners take 52 s.

A first roll does the same once it has lasted 10 s, unless the log checks its parts. With that too, the five take 44 s.

**Tried.**
- No second roll. One flip in a joiner's common state would then end its rolling for good, and a budget may refuse the whole pull (c2a560a).
- Comparing in the first roll too, for a step or two and with two witnesses. The lone joiner gained 0.3 s more, the five took 78 s, and every ordinary joiner would have paid for the hashes.

**Test.** `tests/lab/simulator/test_rolling_rules.py::test_a_second_roll_ends_as_soon_as_apply_has_spoiled_the_common_state` and `test_a_long_first_roll_ends_early_too`.
