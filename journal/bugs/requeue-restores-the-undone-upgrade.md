# A requeue restored an upgrade that had been undone

Subject: Operators. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** After the manual's undo, the job was requeued before it had passed the undone run's step, and went on from that run in silence.

**Cause.** Nothing recorded that the operator had given the run up, so the later saves went beside its file, and `should_restore` read only that file.

**Fix.** `take-over --force` begins a [line that gives up the other](../descent.md). Its first save takes the name, and a restart also weighs the files beside it.

**Test.** `tests/start/test_sequences.py`
