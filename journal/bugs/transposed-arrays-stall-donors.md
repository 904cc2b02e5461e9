# Arrays in Fortran order stall donors

Subject: Views. Rank 4. Fixed.

**Found by** an independent test, by a model. With 300 MB, joins took 5.2 to 6.5 s and paused donors
for 2.1 to 2.4 s. In C order they took 0.4 s.

**Cause.** Every read and every spot transposed whole arrays on one thread, and could not give way
to a step.

**Fix.** A numpy array that is not in C order is copied in slabs of 256 KiB, inside the scan that
needs them. A spot copies only the slabs that it touches, and a scan can be cancelled between two.
On four cores of a busy machine, once each, the longest pause fell from 1.58 s to 0.50 s.

**What is left.** [Such a join is still slow](transposed-arrays-slow-a-join.md). A slab is at least
one row, so an array of a few huge rows gains little. PyTorch's tensors are still copied whole.

**Option that lost.** Sending the arrays in their own order changes every hash and checkpoint.

**Cost.** None was seen. No byte or hash changes.

**Test.** `tests/state/test_transposed.py`
