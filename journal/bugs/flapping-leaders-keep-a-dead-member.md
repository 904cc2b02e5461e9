# A flapping link to the leader kept a dead member in the group

Subject: Views. Rank 4. Fixed.

**Found by** playing an existing simulator test with other seeds. It failed with four of eight.

**Cause.** A leader evicts nobody just after a silent member has come back, for at most 8 s. The two ends of the flapping link took the lead
from each other every few seconds, and each new leader began that count again. Steps went on, but the dead member kept its vote.

**Fix.** A member that was silent well before an outage began is not spared when that outage ends.

**Test.** `tests/lab/simulator/test_two_faults.py::test_a_member_whose_link_flaps_does_not_keep_a_dead_one_in_the_group`
