# While the last open member hung, a paused member of a lab never came back

Subject: Group. Rank 3. Fixed.

**Found by** an independent test of the fixes to the group, by a model. One member was open, and three in one lab were hidden. The open
one's trainer hung, and another was paused for 6 s. It repeated "no juror vouched", although it could dial two jurors.
[Keeping the open member](busy-open-member-ends-the-run.md) caused this, and no release has it.

**Cause.** A dropped worker asked hidden jurors only if no other juror was left, and the hung one now stayed.

**Fix.** It asks the hidden members too, after the others, if every juror that can be dialled missed the last step.
That alone brought the first bug back: the worker that returned passed for open until it had been tried, and the hung member was
dropped. So a member that has yet to be tried does not count as one that can be dialled.

**What lost.** Always asking them would have every repair behind NAT dial addresses that are known to fail.

**Cost.** Those dials, while such a juror hangs. A worker that can dial no other juror [still waits for it to wake](paused-worker-waits-for-a-hung-open-member.md).

**Tests.** `tests/lab/simulator/test_nat.py::test_a_paused_member_of_a_lab_comes_back_while_the_only_open_member_hangs` and
`test_a_member_of_a_lab_that_has_just_come_back_does_not_pass_for_the_open_one`.
