# No worker started with its standard input or output closed

Subject: Operators. Rank 3. Fixed.

**Found by** an independent test, by a model, 6 times of 6. 028297a fails too.

**How it showed.** Under `python train.py <&-`, `found` raised that its sidecar had ended, and the sidecar printed "Socket operation on non-socket".

**Cause.** The launcher's first socket took the free descriptor 0 or 1. It was passed by number, and `/dev/null` was put over it.

**Fix.** The launcher first opens `/dev/null` on whichever of the three is closed. Passing copies with higher numbers would have let a
library's stray output go into a socket. [Event loops had the same fault](closed-stdin-aborts-in-libuv.md).

**Cost.** None.

**Test.** `tests/worker/test_closed_streams.py::test_a_worker_trains_with_its_standard_streams_closed`
