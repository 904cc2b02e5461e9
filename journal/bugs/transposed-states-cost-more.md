# Transposed arrays hash slowly, and transposed tensors are copied whole

Subject: Views. Rank 4. Open.

**Found by** a model, which put back a test that 3fab3868 had deleted with [its fix](transposed-arrays-slow-a-join.md), although its bound was not met.

**How it shows.** A hash of a transposed array of 16 MiB took 6.4, 7.7 and 9.7 times the processor time of one in C order, on two busy cores. The bound is 2.
The adapter also [copies a transposed tensor whole](transposed-arrays-stall-donors.md) before it is read.

**Cause.** Hashes and the wire use C order, so the bytes have to be reordered. The adapter does not give the native scan a tensor's strides.

**Tests.** `tests/known/test_transposed.py`
