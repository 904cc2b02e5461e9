# In a closed job, going back raced the vote of a pending handover

Subject: Operators. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A job had been handed over, the operator chose an earlier file on one machine, and all started together. If that machine was half a second slower, the others went on from the handover, and it joined the state that the operator had given up. Once there were two runs.

**Cause.** A machine that restores does not answer, so the others took it for lost, and a majority was enough to found.

**Fix.** In a closed job, `should_found` claims the run as `should_restore` does, which ends the vote on each machine that hears it. That machine and the handover's first founder each wait for the rest, for up to the handover's `--wait`. The founder's wait alone was not enough, since a large restore outlasts it. Waiting without a bound was rejected, because the manual lets the chosen machine start first. One that starts later than `--wait` cannot be told from a lost one, as in [any restore beside workers that are out of reach](two-operators-start-two-runs.md).

**Cost.** If a machine is lost in a handover, a closed job waits for it for twice `--wait`, and not once.

**Test.** `tests/ops/test_restart.py::test_a_handovers_founder_waits_for_a_machine_that_may_be_going_back`, and the test after it.
