# Quantized rows with tiny weights give a wrong mean

Subject: Group. Rank 2. Open.

Found while mending [tiny weights](tiny-weights-give-a-wrong-mean.md), by a model. A row's scale times a
weight of 1e-25 underflows as a float32 value does. Lifting the weights would mend `Update.mean`, but the
adapter reads `payload`, whose rows would have to be scaled back. That was not built.

Test: `tests/known/test_witness.py::test_the_mean_of_quantized_rows_with_a_tiny_weight`.
