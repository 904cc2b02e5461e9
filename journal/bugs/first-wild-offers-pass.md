# Wild offers were not held back under plain `DiLoCo`, in a pair, or at first

Subject: Training. Rank 2. Fixed.

Found by an independent test of the fixes, by a model. It was what the first guard left of [one wrong rate](one-wrong-rate-ruins-streaming.md). Plain `DiLoCo`, and streaming with one or two parts, had no
guard. With more parts a joiner's first offer counted in full, and a pair was never protected.

An offer for the whole model looks the same whether a wrong rate or a rare sample made it large. [Training on its batches again](../wrong-rates.md)
tells the two apart, for any number of parts.

Test: `tests/torch/schemes/test_rates.py::test_one_workers_wild_offers_are_held_back`.
