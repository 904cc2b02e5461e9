# A pending handover replaced the state that the operator had gone back to

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** `found(step=23)` succeeded, and the run began at the handover's step 147.

**Cause.** `found` could not tell that from a program that restores at every start.

**Fix.** `should_found` declares the choice. Without it, the note wins only if the same program had called `found` before, and the file is older than the handover. Otherwise `found` refuses, and names both ways on.

**Test.** `tests/cli/test_second_runs.py::test_going_back_past_a_pending_handover_has_to_be_declared`
