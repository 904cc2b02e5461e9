# Forked children

PyTorch's `DataLoader` forks the trainer, usually just after `join` returns. Its children crashed when
two workers had joined at once. Looking for the rest of that kind, we found six more faults.

| a child inherited | what happened | now |
| --- | --- | --- |
| a mapping's object, without the mapping (`MADV_DONTFORK`) | It reused the addresses, collected the object, and so unmapped its own data. | It keeps the addresses, with nothing behind them. |
| the hidden descriptor in each `mmap.mmap` | It kept whole snapshots alive. | Mappings have no descriptor. |
| an `Inlet` or an `Outlet` | Freeing it shut the parent's sockets down, and waited for ever for its threads. | Stopping and freeing do nothing there, and using it raises. |
| sockets | The parent's close did not end them, so ports stayed bound and links open. | It closes its copies at once. |
| a `Server` | Leaving the `with` block cut the parent's keeper off from its donor. | Closing does nothing there, and using it raises. |
| OpenSSL's locks, held by a stream's thread | It hung in its own first use of TLS. | A fork waits until no stream is inside OpenSSL. |
| libuv's list of pool threads | It crashed in `exit`, joining them. | The trainer's loops never start that pool. |

Only joiners that served each other crashed, because their copy for fellows was garbage in a cycle, left
for the child to collect. That cycle also held a state's worth of memory in the parent, and is gone.

## Shared memory

| option | verdict |
| --- | --- |
| Drop `MADV_DONTFORK` | No crash, but a persistent loader holds 24 GB for each slot that the parent has given up. |
| Close each mapping in the child | `close` refuses while a freeze holds the buffer. |
| Keep `MADV_DONTFORK`, and reserve the addresses again in a hook | Anything that maps memory before the hook can take them. |
| Let the child inherit it, and map nothing over it in a hook | Chosen. The addresses are never free, so even a fork that runs no hooks is safe. |

Descriptors are treated alike: `/dev/null` takes each one's number, since the child's copy of the socket
object will close that number one day.

## OpenSSL

We expected this window to be too small to matter. With 32 streams opening or closing in a process that
held both their ends, 69 of 400 children hung in their first `ClientHello`, on a busy machine with 32
cores. A loader that reads from an object store does just that.

A private, static OpenSSL would protect the child's own use, but would miss the system's security
updates. Waiting for the streams to end before `join` returns would slow every join, and do nothing
for a `Server`. So each call into OpenSSL holds a read lock, which it drops around socket calls, and a
fork takes the write lock. Then 0 of 1,000 children hung. The longest fork took 18 ms, with and without.

The lock's cost is within the noise of that machine. `benchmarks/join/loopback.py --gb 3 --repeats 7`, run
three times each in turn, used 73, 63 and 58 CPU-seconds without it, and 68, 56 and 57 with it.

## libuv

This one showed only when a test's children left through `sys.exit`. `multiprocessing` uses `os._exit`,
which runs no destructors. uvloop resolves even a numeric address on libuv's pool before it connects, so
every joiner had that pool. The loop's `getaddrinfo` is overridden, which also spares a dial that detour.

## What remains

A child still has the few descriptors of the event loops themselves, which hold nothing open. A socket
that is made in the instant of another thread's fork can reach the child; its peer then sees silence in
place of a close, and times out.
