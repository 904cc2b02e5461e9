# The links' handshakes are made in the native module

## The problem

A profile of 12 joiners and 7 donors at 87b1b0e9 gave 8.4 of its 81 core-seconds to the certificates' handshakes and their dials.
They went through Python's `ssl`, whose OpenSSL is whichever the interpreter was built with. The native module of a wheel already
carries a current one.

## The options

| option | verdict |
| --- | --- |
| Resume sessions. | A crowd's links are all first meetings, so nothing could be resumed. A ticket would also outlive the check of its certificate's dates. |
| Make the handshake on a native thread, as the bulk streams do, and hand the keys over. | It needs a second record layer for both directions, and a thread for each stranger. |
| **A native session that owns no socket.** | Chosen. `net/secure.py` feeds it from a plain transport, so flow control and the event loop stay as they were. |

OpenSSL still verifies the chain, the dates and the labs' name constraints inside the handshake. The name and the revocations are
checked afterwards, as before. Earlier releases speak the same TLS 1.3, so the status service still works across a handover.

## What it gained

`python -m benchmarks.join.handshakes` gives processor time for both ends together. These are medians of seven rounds in ms, on three
cores of a busy machine. A link includes its TCP connection, one round trip and its closing.

| | a link, signed by the run | by a lab | loading credentials | a 4 MiB message |
| --- | ---: | ---: | ---: | ---: |
| Python's `ssl` on OpenSSL 3.0, as that host was set up | 7.2 | 7.2 | 8.4 | 5.2 |
| The same with OpenSSL's own defaults | 3.0 | 3.2 | 3.9 to 6.5 | 4.6 |
| Native, on the system's OpenSSL 3.0 | 2.2 | 2.8 | 2.8 | 3.4 |
| Native, on the wheel's OpenSSL 3.6 | **1.7** | **1.9** | **1.3** | **2.7** |

A small message costs 0.03 ms in all four.

**The wrong guess.** The gap had been put down to OpenSSL 3.0. But over half of it came from that host's `openssl.cnf`, which
prefers the curve P-384 for the key exchange. Python's `ssl` follows that file. The native session asks for X25519 first, as the bulk
streams always have, and accepts P-256 and P-384 so that such a peer needs no second round trip. So the gain is fourfold on that
host, and 1.7-fold on a stock one.

Three smaller changes came with it. One context serves both directions, so the files are parsed once. The run's own certificate is
no longer sent along for the peer to parse. And a peer that is refused now gets TLS's alert, so its error says "certificate expired".

Two workarounds for uvloop's TLS layer were deleted: a filter for [its warning](bugs/ssl-connection-is-closed.md), and one for
[its error](bugs/abandoned-handshake-logs-an-error.md). Their tests remain.
