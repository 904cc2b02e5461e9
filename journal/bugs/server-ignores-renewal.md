# `transfer.Server` never took up a renewal

Subject: Operators. Rank 2. Fixed.

**Found by.** An independent test of checkpoints and recovery, by a model.

**How it showed.** After the old certificate's end nobody could pull from it.

**Cause.** Only a sidecar looked.

**Fix.** The server runs the same loop, which covers the torchft transport too.

**Cost.** One more thread.

**Test.**
`tests/ops/test_trust.py::test_a_server_takes_up_a_renewal`
