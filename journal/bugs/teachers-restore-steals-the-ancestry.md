# A teacher's checkpoint of the same step became the run's ancestor

Subject: Operators. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** All later saves went beside the checkpoint.

**Cause.** A process remembered its restored states by step alone.

**Fix.** It also remembers them by the state's memory.

**Test.** `tests/checkpoint/test_descent.py::test_a_teacher_of_the_same_step_does_not_become_the_ancestor`
