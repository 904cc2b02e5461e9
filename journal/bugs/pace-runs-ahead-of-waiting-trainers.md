# With no overlap, the pace's clock ran ahead of trainers that waited for the sums

Subject: Training. Rank 4. Fixed.

**Found by** a check of the new pacing, by a model, in code that was never released.

**Cause.** [The pace keeps its own clock](../waiting-out-stops.md) in a backlog. With an overlap too short to hide a sum, every trainer waits, and so all seemed to trail it further with each sync.

**Fix.** `Schedule.hides_sums` decides both whether the group may wait for a member and whether that clock runs. It costs nothing.

**Test.** `tests/torch/schemes/test_streaming_long_steps.py::test_trainers_that_wait_for_slow_sums_do_not_trail_the_pace`
