# `doctor` took the worker on its own host for a measure of that host's links

Subject: Views. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** On a host with 20 Mbps and a running member, it predicted 0.07 s for an update that takes 8 s.

**Cause.** Since it measures the members that a join would find, it also found that one.

**Fix.** It leaves out the members on its own host, unless no other can serve. A member that is given under two addresses is measured once.

**Test.** `tests/cli/test_views.py::test_doctor_leaves_out_a_member_on_its_own_host`
