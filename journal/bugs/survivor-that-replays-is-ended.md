# A survivor that held the last steps was ended while it applied them

Subject: Training. Rank 3. Fixed.

**Found by** an independent test, by a model. No release had it.

**How it showed.** While one worker evaluated, the other two took 170 steps, saved the 130th, and were killed. The survivor had been sent them all. It applied them, and then raised `WorkerClosed`,
which said that it had been out of reach. So `recover` found no survivor, and the last 40 steps were only in a rescue file.

**Cause.** [The look at the checkpoint](own-loop-ignores-the-others-last-save.md) compared it with the step that the trainer had applied, 30 s into a longer replay.

**Fix.** It compares it with the last step that the worker holds, applied or not. Updates come before the news of a stall, so the trainer has them all by then. Those that follow a gap do not count, since it cannot apply them.

**Cost.** None. If a look falls into the very last `apply` and the checkpoint has that step, the worker still ends, and no step is lost.

**Test.** `tests/worker/test_desertion.py::test_the_steps_that_it_has_yet_to_apply_count_as_its_own`
