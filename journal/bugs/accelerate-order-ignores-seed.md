# Accelerate's order of the data ignored `set_seed`

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** Two seeds gave one order.

**Cause.** The sampler's seed was always 0.

**Fix.** It is that of the loader's generator, or of PyTorch's, when the loader is prepared. A resume keeps the saved
one.

**Cost.** A new run has another order than it had.

**Test.** `tests/torch/integrations/test_accelerate_alone.py::test_the_order_follows_the_seed`
