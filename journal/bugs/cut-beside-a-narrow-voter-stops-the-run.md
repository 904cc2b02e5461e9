# A cut stops the steps if the only link to both sides is too narrow for the updates

Subject: Group. Rank 3. Fixed.

**Found by** a model, in the simulator, while it tested [a neighboring fix](region-behind-a-cut-asks-no-slower-voter.md).

**How it shows.** Regions a and b have two voters each, and lose their route. The fifth voter reaches both, but its link carries under a fifth of what the syncs need. No step ended in the 30 s that were watched.

**Cause.** The fifth member kept its seat, since it made the seats odd and had not given up following. It was 19 updates behind when the cut made its vote needed. A voter accepts only the update that comes next, so the step waited 48 s for its link to bring them all. No deadline may shorten that wait.

**Fix.** A named member loses its vote once it lacks totals that the owners no longer keep, which is 16 steps or 512 MB. One side of the cut then has a majority of the three seats. On real processes that side's longest pause fell from 34 s to 0.4 s, in one run each. The other side stays out while the cut lasts.

**Cost.** Five such members survive one voter's death, and `status` says so. Before, they survived two if the slow one ever caught up.

**Tests.** `tests/lab/simulator/test_slow_voters.py::test_a_cut_does_not_make_the_steps_wait_for_a_voter_whose_link_is_too_narrow` and `tests/lab/simulator/test_slow_links.py::test_one_slow_link_is_named_and_does_not_set_the_pace`
