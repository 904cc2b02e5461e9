# Under `Replica`, a damaged worker's far larger gradients counted

Subject: Training. Rank 2. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** After a flipped bit in a large state, eight gradients of 360 to 730 times the usual size were used.

**Cause.** The group compares each contribution's largest value. A dense one begins with the loss and with flags of 1, which stood far above gradients of 0.001.

**Fix.** That header is sent at 2⁻³⁰ of its size, which rounds nothing.

**Test.** `tests/torch/schemes/test_dense_header.py::test_the_loss_the_flags_and_the_counts_hide_no_small_gradient`
