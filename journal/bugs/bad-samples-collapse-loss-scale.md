# A few bad samples collapsed the loss scale, and sound ones then trained nothing

Subject: Training. Rank 1. Fixed.

Found by an independent test of the adapter, by a model. Six samples with a NaN took the scale to 6e-8 under both DiLoCos, since each of a
bad batch's many tries halved it.

The scale is now kept when the loss itself is not finite. Without a loss, a batch that has failed before never takes it below 1, and what
such batches cost is given back when the sampler gives samples up. Never backing off for such a batch would convict a sound one that does
need a lower scale. The new test showed that `Replica` could also end below 1, when it is not told the loss and the first batch is bad, so
the giving back now starts from 1.

Cost: after a conviction the scale may be too high for a few steps.

Test: `tests/torch/schemes/test_inner.py::test_bad_samples_do_not_lower_the_loss_scale_for_good`.
