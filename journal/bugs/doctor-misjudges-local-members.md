# `doctor` gave wrong figures on a host that runs members

Subject: Views. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** It reported over 0.7 Gbps for a link of 20 Mbps if the host's name was 127.0.1.1, or if the eight oldest members were local. Otherwise it predicted 11.5 s for a join of under 1 s, or said that a local trainer had made too few updates.

**Cause.** One set of members served for the links, the join and the updates, and [an earlier fix](doctor-measures-the-worker-beside-it.md) took the local ones out of all three.

**Fix.** The links and the step are measured with members elsewhere, which it seeks beyond a join's donors if need be. The join and the updates come from all of a join's donors, and it names the local ones. The updates are held against the links' rate; at first that was the local donors', which a second test found. Every loopback address is local.

**Cost.** One more sample on such a host.

**Test.** `tests/cli/test_views.py::test_doctor_counts_a_local_member_for_the_join_and_the_updates_but_not_the_links`, and the three tests after it.
