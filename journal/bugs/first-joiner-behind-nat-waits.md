# The first joiner from outside a NAT waits 4 s

Subject: Views. Rank 4. Open.

**Found by** a model's reading of the project's own record.

**Cause.** A joiner that can dial one juror waited for the others before it took that one's word. The
wait is all that tells a NAT from a juror that has just been cut off from its group.

**Fixed for streaming.** Its joiner compares each part with the root in the log, and needs no juror's
word. In the simulator the first outsider joins in 0.64 to 0.83 s and the second in 0.65 to 1.02 s,
depending on where in a step they come. On real processes, with 30 MB over 40 ms and five busy cores, the first
took 0.79, 0.69 and 0.79 s, and the second 0.75, 0.67 and 0.99 s. There the members could not dial each other either.

**Open for every other state.** The log has no roots of its parts, and a large one has a whole
root only at audited steps. Its first outsider still waits 4 s, and then joins with the right state.

**Tried.** Shorter waits, in the simulator. With 1.5 s the join fell from 4.94 s to 2.51 s, and with
1 s to between 1.5 and 2.0 s. With 1.5 s a juror that had just been cut off vouched alone in 15 of 15
staged partitions, against 0 of 15 with 4 s, and with 1 s the test of that rule failed too. Neither
was kept.

**Test.** `tests/lab/simulator/test_versions.py::test_the_first_joiner_from_outside_a_nat_waits_no_longer_than_the_second`.
For other states, `test_the_first_outsider_joins_a_lab_that_has_one_open_port` and
`test_a_member_that_is_cut_off_does_not_vouch_alone` in `tests/lab/simulator/test_nat.py`.
`tests/known/test_views.py::test_the_first_joiner_from_outside_a_nat_waits_under_2_s` is expected to fail.
