# A crowd's joiners dismissed their witnesses as far peers, and were refused

Subject: Views. Rank 3. Fixed.

**Found by** starting 122 workers at once on separate machines. After whole pulls, 19 were refused with "too few members vouched".

**Cause.** Donors name the joiners that they have served as peers, and some of those had long been the group's seniors. A joiner hangs up on far peers. It dialled them again as witnesses, but still took them for peers, and hung up again.

**Fix.** An address that was dismissed as a peer counts as a member when it is next dialled. A joiner whose witnesses are all silent also waits for them, as it does for silent donors.

**Test.** `tests/transfer/test_roster.py::test_a_member_that_was_too_far_for_a_peer_is_still_a_witness`
