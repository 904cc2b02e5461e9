# A shortage is treated as a pause

## The problem

Three workers ran under a limit on threads, and a library's pool took all that were left for 15 s. Each sidecar
started a thread every 10 s to trim its heap, and ended when it could not. The run was lost. All workers run the same
program, so such faults come together, and having many copies of the state does not help.

Reading every place that starts a thread, opens a descriptor or maps memory found more of the kind:

- uvloop starts libuv's thread pool at its first dial, and libuv aborts the process if it cannot.
- A process with no free descriptor that reads a message with a file attached loses the file. That ended the worker
  for a gradient's shared memory, and lost a donor's pool.
- A sidecar imports numpy and its exchanger on first use, which needs descriptors.
- Any `MemoryError` inside the consensus code ends the sidecar, rightly, since a half-made vote must not go on.
- Out of memory, OpenSSL reports a sound certificate as "key too weak", and glibc aborts a new thread.

## The options

| option | verdict |
| --- | --- |
| Catch the error at each place | It serves for threads and descriptors. It cannot for memory, since any line can allocate. |
| Restart a failed sidecar and rejoin | A restarted voter is a new voter. If most restart at once, the run needs `recover`. |
| Reserve threads, descriptors and memory at the start | It slows every join, and a limit of the whole host ignores reserves of descriptors. |
| **Do without, or wait** | Chosen. The group already survives any pause, so a worker that waits needs no new rule. |

## The design

`shortage.py` has the few tools. Work that only runs faster on a thread falls back to the caller's (`Pool`,
`in_background`), chores are skipped (`try_start`), and the rest waits (`start`, `patiently`). The sidecar also wraps
Python's allocators and `__import__`, so that every allocation and import there waits. A file that comes over a
socket is peeked at first, and its message is taken only once the file is mapped. Under `ulimit -v`, a thread is started
only with 4 MiB to spare, and a pull only with 48 MiB. A repair that runs short all the same counts as refused, so the
old state is put back and it is tried again.

A wait ends after ten minutes with the error that was raised at once before. Until then a warning names the cause.
A worker whose limit is simply too low therefore takes ten minutes to fail. Nothing tells it from one whose shortage will pass,
and only the early end can lose a state.

## What failed

- A finder that held each import until two descriptors were free. The limit came between its look and the import's
  own `open` in the first run of the test.
- Wrapping only the raw allocator. Python 3.11 takes frames from arenas, and reports that failure as a `SystemError`.
- Wrapping Python's allocators does not cover numpy, which calls `malloc` itself. Its three allocations in the sums wait on their own.
- Nor does it cover OpenSSL, or the buffer of a link's sealed bytes. [Both ended a sidecar](bugs/link-without-memory-ends-the-sidecar.md), and wait on their own now.
- The margin for a new thread alone. In one of eight runs with random limits on memory, another thread took the margin, and glibc aborted a sidecar.
  Under `ulimit -v` a sidecar now has three heaps, whose addresses are reserved by its first threads. Without a limit nothing changes, since
  the cost to a join was not measured.

- Counting only Python's threads. Under DiLoCo the thread that syncs runs PyTorch's operations, and OpenMP starts a team for each thread at its first large one.
  If it cannot, it exits the process, and both members of a pair ended in the same round. That thread now starts its team before `found` or `join` returns.
- Letting `worker.save` raise. Every worker saves at the same step, so 3 s without descriptors ended both of a pair, and the last one's rescue file failed too.
  Both now wait. They try again only with 24 descriptors and 64 MiB to spare, or each try could write the whole state and fail at its end.
- Trying it only with small buffers, which glibc serves from addresses that it has reserved. A streaming sync allocates its offer anew, and a step with no contributor
  its zeros. When those were mapped, as a large model's are, 3 s without memory ended both of a pair. They wait now.

## What the sidecar's wrappers cost

Both are needed. Without the allocator's, one of the three tests under `ulimit -v` failed, and without that of `__import__` all three tests of descriptors did.
Installing them takes 0.04 ms. An `import` of a loaded module takes 323 ns instead of 71, and an allocation of 2 kB takes 100 ns instead of 97.

| median and worst of 12 alternating runs, in ms | 3bb0b7c | e783dd0 without the wrappers | e783dd0 |
| --- | --- | --- | --- |
| `found`, which is mostly the sidecar's start | 188 and 227 | 185 and 216 | 189 and 233 |
| a join of 1 MB on loopback | 242 and 293 | 251 and 319 | 275 and 379 |
| the sidecar's processor time in a step of a pair | 1.7 and 2.2 | 1.8 and 2.2 | 1.9 and 2.3 |

These ran on three cores of an overloaded machine. The fastest joins of the last two columns were 203 and 208 ms, so noise may explain their medians.

An allocation waits with the interpreter's lock held, so the sidecar frees nothing meanwhile. The wait helps only if the memory comes from outside the process.

## What is left

An optimizer's step [waits in each of PyTorch's operations](bugs/optimizer-without-memory-ends-the-worker.md). Its other allocations raise from `commit`, and so does any on a GPU. A thread that hashes or serves a
tensor that is not contiguous starts its OpenMP team at the first use.

The trainer's process is the program's, so its allocator is left alone. The library waits for its buffers there, but a failure of
one of its small objects still closes the worker. A cgroup's limit kills instead of refusing, which no process can wait out.

`tests/worker/test_shortage.py` lowers the real limits of three members and their sidecars for 3 s, before their first step.
