# A learning rate that was a tensor went below zero

Subject: Training. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A worker left, so a linear decay ran past its end. The rate reached -0.83 of its peak, and the loss rose from 0.04 to 7.7.

**Cause.** The guard looked only at numbers, and a scheduler fills a tensor in place.

**Fix.** The guard keeps a copy of such a rate, and puts it back on the device.

**Cost.** One scalar copy and four small kernels for each group and step.

**Test.** `tests/torch/test_tensor_rates.py`
