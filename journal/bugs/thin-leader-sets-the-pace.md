# A holder with a thin link that takes the lead sets the pace of every sync

Subject: Group. Rank 3. Open.

**Found by** a test of the sums on real processes, by a model, with five trainers and three stable holders. One holder's link carried about one sync in each period, as 1 Gbit/s does at 7B. Nothing was lost.

**How it shows.** After pauses of the other two, that holder led and kept the lead. Each sync then took 7 s where it had taken 0.85, and the trainers trained for 12% of the minute that was watched. `status` named a sound worker.
In another run the group went on, but a sound holder applied one step in every 15 to 20 s after its own pause, and ended 70 steps behind. Runs in which the thin holder did not lead kept their full pace.

**Cause.** It has not been traced. About eight whole copies of each update crossed the leader's link, so members probably fetch from it what they lack, and nothing moves the lead away from it. It is not known whether 87b1b0e9 does the same.

**Tried.** Nothing yet.

**Test.** `tests/known/test_sums.py::test_a_holder_with_a_thin_link_that_takes_the_lead_does_not_set_the_pace` has the first case, in the simulator.
