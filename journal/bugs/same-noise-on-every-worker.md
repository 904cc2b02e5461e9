# Every worker drew the same noise

Subject: Connectors. Rank 2. Fixed.

**Found by.** An earlier test of the connectors, by a model.

**How it showed.** `set_seed(7, device_specific=True)` gave all of them one stream.

**Cause.** Each worker is its tool's process 0.

**Fix.** A joiner seeds its generators from its seed, name and step. The founder keeps its own, so that a lone worker
equals the tool.

**Cost.** None.

**Test.** `tests/torch/integrations/test_together.py::test_workers_with_one_seed_draw_their_own_noise_and_agree_between_epochs`
