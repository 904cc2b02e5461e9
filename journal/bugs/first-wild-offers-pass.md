# Wild offers are not held back under plain `DiLoCo`, in a pair, or at first

Subject: Training. Rank 2. Open.

It is what is left of [one wrong rate](one-wrong-rate-ruins-streaming.md). Plain `DiLoCo`, and streaming with one or two parts, have no
guard. With more parts a joiner's first offer counts in full, and up to half a round of a worker that goes wild later. A pair is never
protected.

An offer for the whole model looks the same whether a wrong rate or a rare sample made it large. Two rules were tried, and each [threw sound
samples away](rare-rows-are-held-back.md), which 028297a did not. Comparing the workers' rates, or the sizes of single steps, might tell the
two apart.

Test: `tests/torch/test_inner.py::test_one_workers_wild_rounds_are_held_back`, which is expected to fail.
