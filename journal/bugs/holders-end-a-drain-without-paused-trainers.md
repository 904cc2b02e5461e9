# Beside holders, a drain ended once its last trainer was dropped, and lost all unsent work

Subject: Training. Rank 1. Fixed.

**Found by** an independent test, by a model. No release had it.

**How it showed.** All trainers of a run without a sampler were paused in the drain. The command reported success after 2 s of its 600 s, and the copy lacked their steps.

**Cause.** The [wait for dropped workers](drain-drops-a-late-workers-steps.md) lived only in the trainers, and the leader [ended a drain that had none](handover-waits-for-lost-trainers.md).

**Fix.** The request says whether the drain must wait for its trainers. The command asks for that if the run has trainers, and none reports that a sampler has used a sample. A trainer that returns to a run with none gets its rank between two steps, so no update lists its arrival. The trainers now stop waiting for anybody who has a rank in a step.

**Cost.** Without a sampler, a handover whose trainers all go in the drain takes all of `--drain`, even if they left in order.

**Test.** `tests/lab/simulator/test_handover.py::test_holders_wait_for_dropped_trainers_whose_work_cannot_be_dealt_again` and `tests/lab/simulator/test_handover.py::test_a_trainer_that_returns_between_two_steps_is_no_dropout`
