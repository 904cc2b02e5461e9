# After going back, a requeue advised the state that was given up

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** All waited, and told the operator to copy the last handover's state.

**Cause.** That copy outranked any checkpoint of an earlier step.

**Fix.** The run that went back has given up the copy's line.

**Test.** `tests/start/test_sequences.py`
