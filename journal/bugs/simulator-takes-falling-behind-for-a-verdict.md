# The simulator takes falling behind for being outvoted

Subject: States. Rank 4. Fixed.

**Found by** a run of fresh seeds, by a model: seed 1200020669.

**How it showed.** The judge said that a worker "gave up a right copy". That worker had just been repaired, and then fell behind the log, so it had to pull.

**Cause.** The simulator took any withdrawal of a worker with a strike against it for the effect of a verdict. The strike was of the earlier repair.

**Fix.** A withdrawal is not judged so if the worker has been told that it is behind, and has had no strike since it published that state. Its copy then also stays one that the run must not lose.

**Test.** `tests/lab/simulator/test_lapses.py::test_the_judge_does_not_take_falling_behind_after_a_repair_for_being_outvoted`
