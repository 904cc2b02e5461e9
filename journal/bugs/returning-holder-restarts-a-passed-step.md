# A holder that returned restarted a handover whose run had gone on and saved

Subject: Operators. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it shows.** The holders stay down after a handover. The operator restores their checkpoint, and that run trains, saves to the same file and is preempted. The holders return, and elect a new trainer at the handover's step.

**Cause.** A holder never read its own checkpoint before it voted.

**Fix.** It reads that checkpoint's header before it listens, and closes its vote if a later run has saved there. It waits 5 s at most for the storage. A holder that has no checkpoint, or cannot read it, and that hears of no later run, still votes.

**Test.** `tests/start/test_spot.py::test_holders_whose_checkpoint_shows_a_later_run_elect_nobody`
