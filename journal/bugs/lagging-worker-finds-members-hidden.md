# On an overloaded machine, members that could be dialled were called hidden

Subject: Group. Rank 3. Fixed.

**Found by** the project's own tests, of which one failed on a busy machine. With 15 members on loopback and a tenth of a core,
18 of 20 runs had members that "some cannot dial", which then neither led nor served, and the first step could miss some.

**Cause.** A knock had 1.2 s of the wall clock to get through. Seeing that it has takes several turns of the event loop, so the
knocker's own lag passed for a closed port.

**Fix.** The time is taken in twelve pieces, each at least one turn. None of 20 such runs now has a hidden member.

**What lost.** Ignoring every failure after a lag would never find a NAT from a machine that always lags.

**Test.** `tests/group/test_service.py::test_a_worker_that_lags_does_not_find_a_reachable_member_undialable`
