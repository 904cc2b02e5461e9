# A crowd of tuned hosts with many cores is slower than one of stock hosts

Subject: Views. Rank 4. Open.

**How it shows.** The planner's modelled links were played with the streams of a larger host. With 8 cores, a crowd on slow links takes 2.7% longer if it is tuned, where the limit is 2%. It costs only time, and the cause has not been traced.

**What is mended.** With 16 cores, a joiner beside two near and five far donors wasted 12% of the state. Near donors that fill the joiner's own link take turns at it, and the planner took each dip for a slow donor. Such a donor is now relieved only once it would end twice as late as the rest, and 50 ms more. Over 20 draws, the mean waste fell from 2.9% to 0.3%.

**Test.** `tests/transfer/test_planner_crowds.py::test_those_limits_hold_on_a_host_of_many_cores` is expected to fail for the crowd.
