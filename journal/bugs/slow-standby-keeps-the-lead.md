# A stable standby with a slow link kept the lead, unnamed

Subject: Group. Rank 3. Fixed.

**Found by** an independent test, by a model. With the leading standby at 10 Mbit/s, 2.2 steps a second fell to 0.17.

**Cause.** The leader marked itself as slow, but marks were kept only for members with a rank.

**Fix.** A standby keeps its mark, and so hands the lead on and is named. The mark goes once it has kept up with four sums. The same case
now makes 2.4 steps a second.

**Test.** `tests/lab/simulator/test_slow_links.py::test_a_stable_standby_whose_link_is_slow_is_named_and_hands_the_lead_on`
