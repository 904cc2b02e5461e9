# `recover` split a run that came back while it waited for the answer

Subject: Operators. Rank 1. Fixed.

**Found by** an independent test of checkpoints and recovery, by a model. Four of five workers
reconnected during the question. It started a second run from the fifth, and exited 0.

**Cause.** Only the origin was checked again. The answers to the reservations were thrown away.

**Fix.** After the operator's answer it surveys the group again, since the missing may be back too.
It also judges the answers to its reservations, which covers `--yes`.

**Cost.** After a question, it waits once more for members that are silent.

**Test.** `tests/cli/test_recover.py::test_a_run_that_comes_back_during_the_question_is_not_split`,
and the last test there
