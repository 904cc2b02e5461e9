# Workers advertised temporary IPv6 addresses, which lapse

Subject: Group. Rank 1. Fixed.

**Found by** an independent test of networks, by a model. Once they had lapsed, nobody could be
dialled, and one death stopped the run for good.

**Cause.** The address was the kernel's choice for outgoing traffic, which prefers temporary ones.

**Fix.** The probe asks the kernel for a lasting address, with `IPV6_PREFER_SRC_PUBLIC` (RFC 5014).

**Test.** `tests/net/test_advertising.py::test_an_ipv6_host_advertises_an_address_that_lasts`
