# `tune --undo` failed beside a route for a type of service

Subject: Views. Rank 3. Fixed.

**Found by** an independent test, by a model. IPv6 routes with a source did the same. Four commands
at once left the port untuned.

**Cause.** Routes were deleted by their prefix alone, and nothing kept two commands apart.

**Fix.** The table is flushed, so `ip` hands the kernel its own words. Commands lock the network
namespace.

**Test.** `tests/net/test_tuning.py::test_routes_for_a_type_of_service_or_a_source_are_undone_too`
and `::test_several_commands_at_once_leave_the_port_tuned`
