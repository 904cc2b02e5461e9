# Under `DiLoCo`, a joiner or standby on a slow link is refused for a rate that no update needs

Subject: Training. Rank 3. Open.

Found by an independent test of the adapter, by a model. The core takes each roll call for a step with a whole update. So it overstates the
rate that the link needs, and drops a round's update after a few roll calls.

The log should count only steps that have a payload, and beats should carry the bytes of all updates so far. That changes the group's
protocol, and was not reached.

Test: `tests/known/test_training.py::test_a_rounds_update_is_kept_for_a_learner_through_the_roll_calls_that_follow`, which is expected to
fail.
