# An evicted member's return stalled a sum in stripes

Subject: Views. Rank 3. Fixed.

Found by an independent test of separate machines, by a model. It cost 3.2 to 4.5 s in 8 of 12 pauses. The
member wrote into streams that its peers had closed when it was evicted, and the sum stood still until the
proposer asked for new ones.

A new incarnation now opens new streams. The finder saw 0 of 12 with that change. It was not measured again
between machines.

Test: `tests/group/test_exchange.py::test_a_member_that_comes_back_does_not_write_into_its_former_streams`.
