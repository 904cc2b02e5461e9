# A hung standby could keep a joiner's orders for good

Subject: Views. Rank 3. Fixed.

**Found by** a test of a holder whose trainer process hangs.

**Cause.** While no member supplies a joiner, it treats a standby as a member. When members then came, the standby's orders belonged to neither the
rules for members nor those for peers, so nothing took them away from it. The join did not finish.

**Fix.** Those orders pass to the rules for peers.

**Test.** `tests/lab/simulator/test_swarm.py::test_a_joiner_turns_to_the_members_if_its_holder_fails`
