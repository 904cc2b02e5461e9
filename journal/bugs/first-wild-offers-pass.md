# Wild offers are not held back under plain `DiLoCo`, in a pair, or at first

Subject: Training. Rank 2. Open.

Found by an independent test of the fixes, by a model. It was what the first guard left of [one wrong rate](one-wrong-rate-ruins-streaming.md). Plain `DiLoCo`, and streaming with one or two parts, had no
guard. With more parts a joiner's first offer counted in full, and up to half a round of a worker that went wild later. A pair was never
protected.

An offer for the whole model looks the same whether a wrong rate or a rare sample made it large. Two rules were tried, and each [threw sound
samples away](rare-rows-are-held-back.md), which 028297a did not.

Comparing the workers' rates closed the gap: a rate of 1 beside 0.001 had moved the model by 0.17 to 0.58 in a step, and then by under 0.002.
It is now a part of [one wrong rate](one-wrong-rate-ruins-streaming.md), since [every guard was undone](../wrong-rates.md).

Test: `tests/torch/test_rates.py::test_one_workers_wild_offers_are_held_back`, which is expected to fail.
