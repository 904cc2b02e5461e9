# A pull that spanned a recovery or a handover saved nothing

Subject: Operators. Rank 4. Fixed.

**Found by** an independent test, by a model.

**How it showed.** It exited 1 with "it belongs to another run", although a worker with the state answered all the time.

**Cause.** It kept to the run that it had seen first.

**Fix.** If it is refused and has saved nothing, it looks once more, and saves any run that is new.

**Cost.** A refused pull takes one more look before it fails.

**Test.** `tests/checkpoint/test_replaced_run.py`
