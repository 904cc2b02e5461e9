# One expired certificate made every step of the group take 5 s

Subject: Group. Rank 3. Fixed.

**Found by** an independent test of networks, by a model. It began with any pause of 20 s between
steps, with sums in stripes, and lasted for good.

**Cause.** Idle links were closed even though they could never be made again, so the announcements
of stripes were lost.

**Fix.** From six hours before either end's certificate expires, a link sends a pulse each second
and is not closed for being idle. One that falls silent is closed as before.

**Cost.** A few bytes a second on each such link.

**Test.**
`tests/group/test_addresses.py::test_an_idle_link_is_kept_only_if_a_certificate_is_about_to_end`
