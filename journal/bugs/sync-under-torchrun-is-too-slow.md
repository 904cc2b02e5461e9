# Under `torchrun`, the manual's sync of a 7B model could not keep pace

Subject: Views. Rank 4. Fixed.

**Found by** an independent test, by a model. On the one thread that `torchrun` gives, it needed 2.2
to 3.5 s in every 1.6. That was timed at a hundredth of the size, and scaled.

**Cause.** The outer step's arithmetic on the host was tensor code, with dozens of passes over each part.

**Fix.** [Native passes](../native-sync.md) take 0.3 s of one core for it, or 0.4 s without AVX-512.
`benchmarks/group/sync.py` times them, and fails `make bench` if a sync cannot keep that pace.

**Test.** `tests/outer/test_state.py::test_a_sync_on_the_host_runs_none_of_the_tensor_code`
