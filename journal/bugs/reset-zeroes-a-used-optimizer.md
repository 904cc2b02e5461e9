# A reset zeroed the state of a third party's optimizer that had stepped before

Subject: Training. Rank 2. Fixed.

**Found by** a model's reading of [an earlier fix](fresh-optimizer.md), which admitted it.

**How it showed.** A subclass of Rprop took a step before its DiLoCo was made. After a reset its step sizes were 0, and so it hardly moved the weights. NAdam lost its product of momenta.

**Cause.** Such an optimizer's first state is not known, and zeros were taken for it.

**Fix.** The adapter keeps the state that the optimizer came with, and a reset puts that back, which is what a new process would have. Three kinds still start from zero: Adam's and SGD's moments, for which that is right,
a state that came not finite or is no plain dense tensor, and one with copies of the weights, which is [refused if it holds more than Adam's moments](used-optimizer-with-copies-is-zeroed.md).

**Cost.** One copy of such a state in host memory. It needs none if it is handed over before its first step.

**Tests.** `tests/torch/schemes/test_inner.py::test_one_whose_state_does_not_begin_at_zero_steps_as_it_did_when_it_came` and the one after it.
