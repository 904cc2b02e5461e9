# One member's slow uplink set the pace of the whole group

Subject: Views. Rank 4. Fixed.

**Found by** an independent test of networks, by a model. A member that slowed was left out of one sum, and was waited for after that. Nothing said who it was.

**Fix.** It is named, and [rests from the sums](../slow-members.md) for most of the time.

**Test.** `tests/lab/simulator/test_slow_links.py::test_one_slow_link_is_named_and_does_not_set_the_pace`
