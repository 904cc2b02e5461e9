# A run could be founded from a partly restored state

Subject: Operators. Rank 2. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** A restore from a bucket that met altered bytes or an outage left a mixture, and only its error said so. A program that caught the error could found a run from it, and save that. The same failure also destroyed a state that had been in a run, and may have been its last copy.

**Fix.** `state/condition.py` marks the arrays or the modules, so that a new dict or adapter around them is known too. `found` refuses a mixture until a restore or a join has succeeded. A state that is or was in a run gets the whole checkpoint fetched and checked first.

The marks follow [new views](new-views-hide-a-partial-load.md) of the arrays, but not copies, nor a `State` of the program's own that takes no weak reference.

A later independent test, by a model, found that a folder which was emptied midway still raised a `BadCheckpoint`, whose class says that nothing was loaded. It now raises a plain `SwarmfillError`.

**Tests.** `tests/checkpoint/test_buckets.py`, `tests/torch/test_buckets.py`.
