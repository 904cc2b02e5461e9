# A worker with no `handover_folder` said that it had saved its copy

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A holder without one ended at a handover with "has saved its copy", and had written nothing.

**Cause.** The message did not depend on the save.

**Fix.** It says that it did not save, and why. The trainers stay until their own copies are saved, as before.

**Cost.** None.

**Test.** `tests/cli/test_handover.py::test_a_worker_with_no_folder_does_not_claim_to_have_saved`
