# Slow weights that were idle in a trial pulled the group towards a joiner's random start

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the fixes to training, by a model. [The fix for a reference that `__init__` makes](reference-made-at-once-moves-with-the-model.md) caused it, and 028297a also did it.

**How it showed.** A Lookahead made its slow weights in `__init__`, and pulled when the program called it, or by a period of 300 in a config object. With a flat loss, a founder at 1.0 and a joiner from -1.0 ended at 0.42 and 0.30.

**Cause.** Nothing happened in the trial, and that was taken for a reference.

**Fix.** Such an optimizer's reference must be seen to count: with NaN in its place, some of the next 264 steps must differ. The finder proposed to look for a pull, which would miss a strength that starts at 0.

**Cost.** Two more short trials. Such a reference [moves](reference-of-an-optimizer-that-no-trial-can-step.md) if the step skips it for as long as its strength is 0. Slow weights that the first step makes [are still left behind](idle-slow-weights-of-the-first-step-stay-behind.md).

**Test.** `tests/torch/schemes/test_inner.py::test_slow_weights_that_only_the_program_pulls_back_to_follow_each_sync`
