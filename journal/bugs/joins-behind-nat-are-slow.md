# A join from behind NAT can take over 2 s, or cost over 1 s

Subject: Views. Rank 4. Open.

**Found by** a model's reading of the project's own record. The first joiner from outside a lab
waits 4 s. With sums in stripes, 10 of 61 hidden joiners cost the group 1.0 to 2.0 s.

**Cause.** The wait is what tells a NAT from a partition, before one juror's word is taken, so it
was left. The cost with stripes was not traced: it showed in one of two runs, both on a busy
machine.

**Tried.** A wait of 1.5 s, in the simulator. The first outsider's join fell from 4.94 s to 2.51 s,
which is still over 2 s. And a juror that had just been cut off from its group vouched alone for a
joiner in 15 of 15 staged partitions, against 0 of 15 with 4 s. Until that juror notices the cut,
the joiner sees the same in both cases. It was not kept.

**Test.** `tests/known/test_views.py::test_the_first_joiner_from_outside_a_nat_waits_under_2_s` and
`tests/faults/test_networks.py::test_a_run_goes_on_and_is_joined_through_its_last_open_port`
