# Arrays in Fortran order made a join slow

Subject: Views. Rank 4. Fixed.

**Found by** an independent test, by a model, with [the stall of donors](transposed-arrays-stall-donors.md). Joins of 300 MB took about 5 s.

**Cause.** Donors transposed what they sent and hashed into copies, on one thread. The joiner did so too, and then transposed it back.

**Fix.** The native scan [follows the strides](../cost-of-a-byte.md#arrays-that-are-not-in-c-order), on several threads. Such a join now takes 0.3 s on 32 idle cores.
A hash of a transposed array still takes several times the processor time of one in C order, since it has to reorder the bytes.

**Test.** `tests/state/test_transposed.py::test_a_hash_of_transposed_arrays_copies_none_of_them`. `benchmarks/join/layouts.py` times the join.
