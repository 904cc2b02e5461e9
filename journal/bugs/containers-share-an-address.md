# Workers in containers with one private address could not train together

Subject: Group. Rank 1. Fixed.

**Found by** a test of ordinary deployments, by a model. Each was 172.17.0.2 behind a published
port. Without `advertise`, joins failed or no gradient was used.

**Cause.** Workers had the same address, or dialled themselves. The machine's address, by which a
neighbor had first been reached, was forgotten.

**Fix.** [Labels](near-neighbor-drops-the-label.md) and [refused dials](reused-ip-stalls-the-run.md)
were expected to suffice. They did not when nobody set `advertise`, since no stream of stripes could
then be opened. So a member whose own address fails is dialled at the neighbor's address that led to
it. That is never tried first, because a service's name may lead to another worker each time.

**Cost.** A dial or a trial that fails may take twice as long for a member that was listed under
another address.

**Test.**
`tests/group/test_addresses.py::test_a_member_in_a_container_is_dialled_at_the_address_that_it_was_listed_by`
