# Far joiners with large updates were refused on links that were fast enough

Subject: Views. Rank 3. Fixed.

**Found by** a run on eight separate machines. Four joiners of a small state, 80 ms away, with updates of 36 MB, were all refused within 4 s:
"all of its links together carried 311 Mbit/s". Plain TCP got over 2 Gbps there. The lab showed the same under CUBIC.

**Cause.** The members kept only four such updates, or 1.6 s of them, and cold links take that long to reach their rate. The joiner
was overtaken, and took the rate of its slow start for that of its links. It also counted the time that it had waited for other joiners.

**Fix.** Members keep ten times as much for a learner that is fetching it. A learner that shares its updates with peers is never refused
for good on a measured rate: if it is overtaken, it pulls again.

**Test.** `tests/group/test_fetching.py::test_updates_are_kept_for_a_learner_whose_links_take_seconds_to_reach_their_rate` and
`tests/group/test_sharing.py::test_learners_are_not_refused_for_the_time_that_they_wait_for_each_other`
