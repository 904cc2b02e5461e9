# `handover` refused if a member had died since its question

Subject: Operators. Rank 4. Fixed.

**Found by** an independent test, by a model.

**How it showed.** It failed with "No worker listens at", and changed nothing. 22d16f27 went on.

**Cause.** Each member stores a note after the question, and any error in that was a refusal.

**Fix.** An address at which nobody listens is passed over.

**Test.** `tests/cli/test_handover.py::test_a_member_that_dies_at_the_prompt_does_not_stop_the_handover`
