# Beside large masks, streaming gave and saved buffers as they were at the start

Subject: Training. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A model had 12 MB of persistent masks, which the manual allows. After 100 steps, `synced()` gave 0 for a buffer that counted steps. A restore and an export take the same values.

**Cause.** The buffers took turns in a fixed number of rows, so each value's turn came once in 192 rounds.

**Fix.** [Every synced buffer has its turn in every round](../buffers-under-diloco.md#how-they-travel). Those that do not fit stay each worker's own, unless the program names them.

**Test.** `tests/torch/schemes/test_synced_buffers.py::test_a_large_constant_stays_exact_and_holds_no_other_buffer_up`.
