# Arrays in Fortran order stall donors

Subject: Views. Rank 4. Fixed.

**Found by** an independent test, by a model. With 300 MB, joins took 5.2 to 6.5 s and paused donors
for 2.1 to 2.4 s. In C order they took 0.4 s.

**Cause.** Every read and every spot transposed whole arrays on one thread, and could not give way
to a step.

**Fix.** The native scan reads such an array [where it lies](../cost-of-a-byte.md#arrays-that-are-not-in-c-order), and can be cancelled like any other.

**The first fix.** A numpy array that was not in C order was copied in slabs of 256 KiB, inside the scan that
needs them. A spot copies only the slabs that it touches, and a scan can be cancelled between two.
On four cores of a busy machine, once each, the longest pause fell from 1.58 s to 0.50 s.

**What is left.** PyTorch's tensors are still copied whole.

**Option that lost.** Sending the arrays in their own order changes every hash and checkpoint.

**Cost.** A join from a donor that computes in pure Python took about 1.7 times as long. An
independent test, by a model, joined one donor with 300 MB in Fortran order and a gradient of 0.3 s
of pure Python, on three cores of a shared machine. Nine joins took 3.7 to 4.8 s, against 1.8 to
3.9 s for six with this fix reverted. The runs' longest pauses, which are noisy, were 0.73 to 1.79 s
against 0.37 and 0.92 s. With a donor that sleeps, joins took 1.6 to 2.3 s. A switch interval of 0.1 ms did not help.

**That cost is mostly gone.** Each slab gave the GIL up, and had to wait to get it back. A scan now
copies neighboring slabs together, in runs that grow to 8 MiB. Beside a thread that spins, a hash of
one array of 295 MB took 0.7 to 1.3 s at 028297a, 2.5 s by the slab, and 1.3 to 1.4 s in runs. For 18
arrays of 17 MB it took 1.0 to 2.8 s, 2.9 to 4.2 s and 1.1 s. These are two to four hashes each, on four
cores of a busy machine. Whole joins were not timed again. No byte or hash changes.

**Test.** `tests/state/test_transposed.py`
