# A buffer that resizes itself crashed the first forward pass under DiLoCo

Subject: Training. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A model from `prepare_qat` raised "Trying to resize storage that is not resizable".

**Cause.** The buffers were read through `numpy()`, which marks a storage for good.

**Fix.** They are copied by PyTorch.

**Test.** `tests/torch/schemes/test_odd_buffers.py::test_a_buffer_may_resize_itself_as_a_quantization_observers_does`.
