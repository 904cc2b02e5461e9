# `follow` never yielded the last weights of a run that ended at a step

Subject: Operators. Rank 1. Fixed.

**Found by** an independent test, by a model. No release had it.

**How it showed.** The trainers left at step 200. The evaluator's last weights were those of step 190, and it waited for ever.

**Cause.** [The last step is held back](follow-misses-the-final-weights.md) while a trainer has work to send. Trainers that stop at a step always have some, and no update follows their leaving.

**Fix.** It is held back only while a trainer is left.

**Test.** `tests/outer/test_save_times.py::test_the_last_weights_come_once_a_trainer_has_left_with_work_unsent`
