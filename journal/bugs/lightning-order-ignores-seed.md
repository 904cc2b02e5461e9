# Lightning's order followed only `seed_everything`

Subject: Connectors. Rank 4. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** Two seeds gave the same order and the same noise.

**Cause.** Without that call, the seed was 0.

**Fix.** It is the seed of the loader's generator or of PyTorch's, as under Accelerate. A resume keeps the saved one.

**Cost.** A program with no seed gets another order in each run.

**Test.** `tests/torch/integrations/test_own_code.py::test_lightnings_order_follows_the_loaders_seed`
