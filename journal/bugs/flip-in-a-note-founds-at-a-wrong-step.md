# A flipped bit in a handover's note founded the run at a wrong step

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it shows.** One digit of the step changes in the founder's `handover.json`. The next run trains from the right weights under a wrong step, and as an unrelated run.

**Cause.** The note has no checksum, and nothing compared it with the copy.

**Fix.** A copy counts only if it has the note's run and step. Otherwise the worker has no copy, and a founder passes its role on, or says that its note is damaged.

**Test.** `tests/start/test_rules.py::test_no_run_is_founded_at_a_step_that_only_the_note_names`
