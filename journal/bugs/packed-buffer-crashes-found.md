# A buffer of packed four-bit floats crashed the adapter

Subject: Training. Rank 3. Fixed.

**Found by** a model, from another system's bug report.

**How it showed.** With a buffer of `float4_e2m1fn_x2`, either DiLoCo ended in a bare error of PyTorch's.

**Cause.** The type counts as floating-point, so it was converted to float32 to be averaged, and to be checked for infinities. PyTorch cannot convert it.

**Fix.** No type of one byte is averaged, since a mean would be rounded away in it. Such a buffer is copied to joiners, as an integer one is. The check passes over four-bit floats, which are all finite.

**Test.** `tests/torch/schemes/test_frozen_parameters.py::test_a_buffer_of_single_bytes_is_copied_and_not_averaged`
