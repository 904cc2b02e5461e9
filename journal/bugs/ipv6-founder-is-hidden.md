# A founder on IPv6 alone advertised its bare host name

Subject: Group. Rank 4. Fixed.

**Found by** an independent test of networks, by a model. Nobody could resolve it, so the founder
was hidden for good.

**Cause.** The last resort read only the IPv4 routes.

**Fix.** A worker that listens on `[::]` then takes a global IPv6 address that is neither temporary
nor deprecated, from the default route's device if there is one.

**Test.** `tests/net/test_advertising.py::test_an_ipv6_host_advertises_an_address_that_lasts`
