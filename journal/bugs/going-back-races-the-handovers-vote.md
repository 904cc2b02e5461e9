# In a closed job, going back raced the vote of a pending handover

Subject: Operators. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A job had been handed over, the operator chose an earlier file on one machine, and all started together. If that machine was half a second slower, the others went on from the handover, and it joined the state that the operator had given up. At a near tie there were two runs.

**Cause.** A machine that restores does not answer, so the others took it for lost, and a majority was enough to found.

**Fix.** From `should_found` until it has founded, that machine tells its neighbors so every second. A handover's founder waits until 15 s after the last such word. In a closed job it also waits until it has heard from every machine, for at most the handover's `--wait`. One that starts later than that cannot be told from a lost one, as in [any restore beside workers that are out of reach](two-operators-start-two-runs.md).

A first fix had `should_found` end the vote in each note. An independent test broke it: it missed machines that started during the restore, and a program that then refused to found left the majority with no vote.

**Cost.** If a machine is lost in a handover, a closed job waits for it for twice `--wait`, and not once.

**Test.** `tests/start/test_restart.py::test_a_handovers_founder_yields_to_a_machine_that_is_going_back`
