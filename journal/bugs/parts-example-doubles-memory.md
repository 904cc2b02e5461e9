# The manual's example of parts took up to twice the state's memory

Subject: States. Rank 4. Fixed.

**Found by** an independent test, by a model. Its `apply` replaces each momentum by a new array. For
1,024 MiB, a member peaked at 1,685 and a joiner at up to 2,199.

**Cause.** The tree kept its last walk, and with it every old array. A rolling pull's sink and
buffers held the first ones too.

**Fix.** A large tree lets go of its walk before `apply`. A pull releases each bundle as it settles. The peaks are now 1,173
and 1,180.

**Cost.** [One walk in each step](late-replacement-doubles-memory.md). [Transposed arrays](transposed-arrays-stall-donors.md) are still
copied.

**Test.** `tests/state/test_turnover.py`
