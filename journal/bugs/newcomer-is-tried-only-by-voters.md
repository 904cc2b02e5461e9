# A newcomer that only its own lab can dial passes for open

Subject: Group. Rank 4. Open.

**Found by** the simulator (seed 320601000, as it then was). The only voter had the one forwarded port of a lab, and a stable
newcomer joined behind the same NAT. A member of another lab could not dial it. One step took 2.6 s, the newcomer then got the
only vote, and not every gradient was used soon after its join.

**Cause.** Only voters try a member that has no vote, and this voter could dial it.

**Tried.** Nothing yet. A member of each other region could try it too, before it gets a seat.

**Test.** `tests/known/test_group.py::test_a_newcomer_that_only_its_own_lab_can_dial_costs_no_gradient`
