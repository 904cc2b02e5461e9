# Holders founded a second run from a handover that the operator had given up

Subject: Operators. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it shows.** The operator goes back to an earlier checkpoint while a handover is pending. The holders stay out of the restored run. Once its founder is scaled down, they elect the next new trainer, which trains from the state that was given up.

**Cause.** A founder with an empty disk never hears of the handover, so its run does not give up the handover's mark. The holders needed that mark, and went on voting even after they had seen the run.

**Fix.** A holder that sees any run which succeeds its handover's closes its vote on disk, and then joins that run. Its copy stays in its folder. See [the design](../waiting-holders.md).

**Test.** `tests/start/test_spot.py::test_holders_follow_an_operator_who_has_gone_back_and_keep_their_copies`
