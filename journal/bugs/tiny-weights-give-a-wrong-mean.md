# Weights of 1e-25 gave a mean that was 40% wrong, or zero

Subject: Group. Rank 2. Fixed.

Found by an independent test of sums, by a model. Each gradient is multiplied by its weight in float32 before
it is added, and a small one underflowed.

If the weights' sum is under 2 to the power -24, and its product with the peak under 2 to the power -80, the
proposer begins the round again with all weights multiplied by a power of two. That lasts until they are large
again. `Update.mean` is taken from the lifted sum, and `payload` and `weight` keep their meanings.

Refusing such weights lost, since the manual allows them, and one tiny weight beside ordinary ones is
harmless. Each worker cannot choose its own power, since stripes are added as they land. It costs a second
trip in the step that changes the power, and a field in the view. The first fix left out quantized rows, and a test of it showed them too.

Test: `tests/worker/test_tiny_weights.py`.
