# Streams were dialled at an address that did not work

Subject: Group. Rank 3. Fixed.

**Found by** an independent test of networks, by a model. With names that had A and AAAA records and
a port open for IPv4 alone, each join stalled sums in stripes for seconds.

**Cause.** The streams were meant to be spread over the addresses, but the native end keeps only the
last that it was given.

**Fix.** If a name has several addresses, a trial connection races them, and all streams take the
winner. Mending the spread lost, since half of the streams would still hang.

**Cost.** New streams to such a name start one round trip later, or 0.1 s more for each dead address
before the live one.

**Test.** `tests/group/test_addresses.py::test_streams_take_only_the_address_of_a_host_that_answers`
