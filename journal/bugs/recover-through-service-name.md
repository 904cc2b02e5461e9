# Through a name for several hosts, `recover` refused its own operator

Subject: Operators. Rank 4. Fixed.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** It said that another recovery was under way.

**Cause.** The origin was dialled again by the given name, which then led to another survivor.

**Fix.** Its own address is used if it answered there.

**Cost.** None.

**Test.**
`tests/cli/test_recover_address.py::test_the_origins_own_address_is_preferred_where_it_answered`
