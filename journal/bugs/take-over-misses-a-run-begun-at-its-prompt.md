# `take-over` missed a run that began while it asked its question

Subject: Operators. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** The late workers came back and trained, and the command made a used note pending and forced again. The next requeue went back to the handover's step.

**Cause.** It looked for the next run only before the question.

**Fix.** It looks again after the answer, and refuses under the note's lock if that was used meanwhile.

**Test.** `tests/cli/test_second_runs.py::test_take_over_looks_again_after_its_question`
