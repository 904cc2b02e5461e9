# A dropped worker in a lab of its own waits for as long as the only open member hangs

Subject: Group. Rank 4. Open.

**Found as** the remainder of [the same within one lab](kept-open-member-locks-out-the-paused.md), and shown in the simulator by a model.

**How it shows.** The only open member's trainer hangs, and a hidden worker is paused and dropped meanwhile. The others train on. It comes
back only when that trainer wakes.

**Cause.** Every other copy is behind another NAT, so neither side can dial the other, and a [call back](../call-backs.md) cannot help.

**Not tried.** The open member's sidecar could pass the pull's bytes on.

**Test.** `tests/known/test_group.py::test_a_paused_worker_of_another_lab_comes_back_while_the_only_open_member_hangs`
