# Restarted workers counted as the dead voters whose addresses they had

Subject: Group. Rank 1. Fixed.

**Found by** an independent record of clients under faults, by a model. While replacements waited in
`join` at their old addresses, `status` often said that the run was well, and `recover` was refused.

**Cause.** Any bytes from an address counted as hearing its member, and the new process sent a
greeting on each redial.

**Fix.** The greeting names its sender's run and incarnation. A greeting or message from outside the
run marks the member at that address as gone, and later bytes from there count for nothing. Counting
bytes only after a link's first whole message lost, since that message may be an update which takes
longer than any timeout.

**Cost.** The greeting has two more fields.

**Test.**
`tests/lab/simulator/test_strangers.py::test_workers_that_were_restarted_at_dead_voters_addresses_are_no_sign_of_life`.
The simulator now plays greetings, and counts every message's bytes as the real driver does.
