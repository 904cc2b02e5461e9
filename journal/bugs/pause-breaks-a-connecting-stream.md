# A pause broke a stream that was connecting

Subject: Group. Rank 4. Fixed.

**Found by** reading, in an independent test, by a model.

**Cause.** A stream's first send waits for TCP's handshake, with a timeout. Linux ends such a call with `EINTR` when the process is stopped and continued, though the thread blocks all signals. Every other call was retried, and this one was not.
The pull went on with fewer streams, or dialed again if it had lost them all.

**Fix.** The send is retried.

**Test.** `tests/transfer/test_paused_dial.py::test_a_stream_that_is_paused_while_it_connects_goes_on`
