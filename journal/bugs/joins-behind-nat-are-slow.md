# A join from behind NAT can cost the group over 1 s

Subject: Views. Rank 4. Open.

**Found by** a model's reading of the project's own record. With sums in stripes, 10 of 61 hidden
joiners cost the group 1.0 to 2.0 s.

**Cause.** It was not traced: it showed in one of two runs, both on a busy machine.

**Test.** `tests/faults/test_networks.py::test_a_run_goes_on_and_is_joined_through_its_last_open_port`
