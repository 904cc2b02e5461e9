# Accelerate's `optimizer.zero_grad()` did nothing

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** A GAN's critic was also trained on the generator's loss.

**Cause.** It was overridden as needless.

**Fix.** It is Accelerate's own again. Removing the override outright was a wrong guess:
[zero-grad-first-drops-accumulated.md](zero-grad-first-drops-accumulated.md).

**Cost.** None.

**Test.** `tests/torch/integrations/test_accelerate_alone.py::test_an_accelerate_loops_calls`
