# Wild offers are not held back under plain `DiLoCo`, in a pair, or at first

Subject: Training. Rank 2. Fixed.

Found by an independent test of the fixes, by a model. It is what is left of [one wrong rate](one-wrong-rate-ruins-streaming.md). Plain `DiLoCo`, and streaming with one or two parts, have no
guard. With more parts a joiner's first offer counts in full, and up to half a round of a worker that goes wild later. A pair is never
protected.

An offer for the whole model looks the same whether a wrong rate or a rare sample made it large. Two rules were tried, and each [threw sound
samples away](rare-rows-are-held-back.md), which 028297a did not.

The workers now [compare their rates](../wrong-rates.md). One that is far too high is refused before the worker's first step, under both
DiLoCos, with any number of parts, and in a pair. Before, a rate of 1 beside 0.001 moved the model by 0.17 to 0.58 in a step, and now by under 0.002.
It costs about 50 bytes in each note for each parameter group. [Wild gradients](wild-gradients-pass.md) still pass.

Test: `tests/torch/test_rates.py::test_a_wrong_rate_moves_the_group_no_further_than_a_sound_one`.
