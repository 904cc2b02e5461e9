# A newcomer that only its own lab can dial passes for open

Subject: Group. Rank 4. Fixed.

**Found by** the simulator (seed 320601000, as it then was). The only voter had the one forwarded port of a lab, and a stable
newcomer joined behind the same NAT. A member of another lab could not dial it. One step took 2.6 s, the newcomer then got the
only vote, and not every gradient was used soon after its join.

**Cause.** Only voters tried a member that has no vote, and this voter could dial it.

**Fix.** A hidden member tries each member that is admitted while it is hidden. Those are the members that cannot be called
back. A run with no hidden member behaves as before.

**Options that lost.** With a trial by the oldest member of each region that has no voter, the seed still failed. A region can
span several NATs. If a hidden member tried all members, one that a partial partition had hidden could report the whole other side.

**Cost.** One trial connection from each hidden member for each newcomer.

**Tests.** In `tests/lab/simulator/test_nat.py`, `test_a_newcomer_behind_the_only_voters_nat_is_found_undialable` and
`test_a_newcomer_that_only_its_own_lab_can_dial_costs_no_gradient`. Both fail without the rule.
