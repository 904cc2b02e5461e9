# `tune` said "tuned" where it was not, and took forwarded traffic

Subject: Views. Rank 2. Fixed.

**Found by** an independent test, by a model. With a fallback `unreachable default`, the real
default route was silently left out.

**Cause.** A destination with any route that forwards nothing was left to the main table. The rules
also matched packets that the host only forwards.

**Fix.** Only that one route becomes a `throw`, at its own metric. The rules match `iif lo`. Where
some traffic keeps the usual window, the first line says so.

**Test.**
`tests/net/test_tuning.py::test_a_fallback_that_forwards_nothing_leaves_the_real_route_tuned` and
`::test_what_the_host_only_forwards_keeps_its_routes`
