# A handshake that was given up logged "Fatal error on SSL protocol"

Subject: Group. Rank 4. Fixed.

**Found by** two independent tests, by a model, once each on a loaded machine. In one, that join had not trained after 40 s.

**Cause.** A dial is cancelled when another wins its race, or the pull ends. If the loop has lost its core just then, the handshake ends in the same turn, and uvloop writes its last bytes to the transport that it has closed.

**Wrong guess.** The error looked like the cause of the slow join. Up to six dials were cancelled at that moment in each of 14 real joins. It came up to five times in one, and every one trained within 3 s. Ten more joiners were stopped eight times for a second as they began, and all joined.
The slow join, of 200 MB under a tight budget at a load of 55, did not repeat.

**Fix.** That one error is no longer logged. It concerns a connection that nobody wanted.
The event loop itself drops it. At first the sidecar's handler did, but a sidecar dials before it has loaded that handler, and so still logged the error when it was paused in between.

**Test.** `tests/net/test_link.py::test_a_handshake_that_is_given_up_as_it_ends_logs_no_error`
