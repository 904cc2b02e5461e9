# The data path

Figures are from 32 virtual cores (AMD EPYC), with OpenSSL 3.0 except under "Copies, timers and page faults".

## Native streams, against `ssl` in several processes

The `ssl` module takes the GIL for each 16 KB record, so the choice was C or processes. The rival is
`benchmarks/ssl_rival.py` in 2d935ea. Medians for 3 GB on loopback, on an idle machine:

| path | time | includes |
| --- | --- | --- |
| `ssl`, 8 pairs of processes | 0.70 s | hashing, and the copy out of shared memory |
| `ssl`, 16 pairs | 0.48 s | the same |
| native, 16 streams | 0.33 s | also the pin, the freeze and the planning |

The rival was spared its processes' start, and it needs a staging buffer the size of the state, since
another process cannot write the user's arrays. That alone rules it out at 24 GB on 32 GiB. Native stays.

That version spent about 1.9 core-seconds for each GB, 40% of it in AES-GCM: see [the cipher](cipher.md).

One thread for each stream keeps the loops blocking and short. We did not build an epoll pool.

## Copies, timers and page faults

We expected a fast cipher to be most of the way from 6 to 12 GB/s on 8 cores. With OpenSSL 3.6 alone
(633c819) a GB still cost 1.3 core-seconds, of which the cipher was a tenth and the kernel half.
These rows are the streams alone, without the freeze: 2 GB on 8 cores of a Zen 5, medians of five
alternated runs. The machine was shared, so compare within a row.

| change | before, GB/s | after | kept |
| --- | ---: | ---: | --- |
| as many streams as cores, not half | 7.3 | 9.0 | yes |
| four blocks for each `send`, not one, without pacing | 10.3 | 12.2 | yes, up to eight |
| the same under BBR | 9.7 | 9.2 | |
| Reno in place of BBR | 9.2 | 11.9 | while near and fast |
| a send buffer of 512 KB, under Reno | 12.2 | 13.7 | while near and fast, 768 KB |
| prefetching the next record | 13.2 | 13.2 | no |
| a receive buffer of four blocks, not two | 12.2 | 12.2 | no |

- **Read-ahead.** OpenSSL's moves the rest of its buffer to the front for each record, so a large
  buffer made things worse. `transport.c` buffers in its place. OpenSSL still copies each record once
  at each end. Only a record layer of our own could avoid that, which [came later](cost-of-a-byte.md#framing-the-records-ourselves).
- **BBR** paces with a timer for each packet, which in a virtual machine cost 0.2 core-seconds for each
  GB. A stream with a round trip under 0.2 ms and over 4 Gbps now gets a small window and Reno, and
  goes back if its round trip passes 8 ms. Every other stream keeps BBR. On a Zen 3 the two changes
  gave 4.4 to 5.3, 5.2 to 5.9 and 4.3 to 5.3 GB/s. They have not met a real switch.
- **Batches** hold a millisecond of a stream's rate. On `long` and `straggler` none had two blocks.
- **Idle cores** cost more than busy ones: with half as many streams, each wake-up left the guest, and
  the kernel's share rose from 0.25 to 0.43 core-seconds for each GB.
- **Fresh memory** in small pages cost 0.8 core-seconds for each GB, more than the whole transfer.
  A sink now advises huge pages, and it costs 0.2. Populating 16 MB ahead saved another 0.1, but holds
  the lock that `mmap` needs, in a process that is applying updates, so it was left out.
- **The freeze** copies a block and then hashes it, with 32-byte stores. The other order read and
  wrote in turns, and cost a fifth more.
- **Shared memory** could have huge pages by `MADV_COLLAPSE`. That cut the making, second mapping and
  freeing of a GB from 1.35 core-seconds to 0.73, but took 3.1 once, and a freeze would wait behind
  it. A reused pool pays these costs once, so it was left out.

## Pre-shared keys

A joiner opens hundreds of streams, and a mutual X.509 handshake costs 1.4 to 4 ms of CPU. So the
joiner sends a random key over the control link, which certificates have authenticated, and the
streams use TLS 1.3's external PSK mode with X25519. The streams' first flights travel beside the key,
and the donor's look-up waits for it. Since the first flight proves the key, the donor may write
before the last one arrives, which saves a round trip. Someone who replays a first flight can make
the donor send one block that they cannot read; the joiner then orders it again.

A first bug: with `SSL_VERIFY_PEER` on the shared context, every handshake failed. Only the client sets it now.

## Hashes and Zstandard without headers

A build must need only gcc and OpenSSL's headers, and we vendor nothing. The wheels of `xxhash` and
`zstandard` export the C functions, so the module binds to their shared objects at import. A test
compares the result with the `xxhash` package's. The risk is a future wheel that hides its symbols;
the import then fails and names the symbol.

## Compression

[A faster code](packing.md) has since replaced Zstandard.

Zstandard on whole floats finds little, because three bytes in four are noise. Splitting the words
into four planes isolates the exponents. For that plane of normally distributed fp32:

| settings | size | pack | unpack |
| --- | --- | --- | --- |
| level 1 | 0.40 | 0.19 GB/s | 0.72 GB/s |
| fast strategy, matches of 7 or more, a tiny hash table | 0.34 | 0.67 GB/s | 1.24 GB/s |
| the same, with the sign bit rotated away | 0.33 | 0.58 GB/s | 1.35 GB/s |

We had expected level 1 to be the fast one. Its short matches are chance, and cost both time and
size. Rotation gains 0.4% of a block and is right for only some types, so it was left out. A sample of
256 bytes decides whether a plane is tried at all.

Bytes on the wire for distilgpt2, after ten steps of AdamW:

| tensors | as sent, packing requested throughout | plain level 1, on a sample of blocks |
| --- | --- | --- |
| fp32 weights | 0.84 | 0.93 |
| first moments | 0.86 | 0.93 |
| second moments | 0.83 | 0.92 |
| bf16 weights | 0.78 | 0.79 |

This was on loopback, where a stream that falls behind sends some blocks as they are, so these are
upper bounds. That matters most for bf16, which has two planes to pack: with every block packed it is 0.68.

On `long`, the transfer took 3.7 s without compression (fb91292) and 3.0 s with it (0984563, which
also saves a round trip). The bound is 3.24 s.

**When to switch it on.** The first rule was "when the stream is slow". On an overloaded machine the
streams were slow for want of CPU, so it packed everything and stayed slow. Now a stream also packs
only if its socket still has unsent data or it has just been idle. That needs no threshold for the link.

## conda-forge's Pythons

They are built for an old C library, and have no `os.memfd_create`, so nobody on them could be a donor.
We compared the names in the system modules of their 3.11 and 3.13 with pyenv's 3.11. Of those that
they lack we used two more, both in the lab: `os.pidfd_open` and `signal.pidfd_send_signal`.

A file in `/dev/shm` would need no native code, but containers often give that folder 64 MB. So the
native modules make the three system calls, and `ruff` bans the names. All tests outside `torch`,
`faults` and `simulator` then passed on both Pythons.

The module must be built by the Python that loads it, as `pip install` does. One that pyenv's Python
built brings in the system's OpenSSL, which is too old for conda-forge's `ssl`.

## A rejected block that never looked missing

The uploader to a device learned of a rejection by seeing the block missing at its next look. A
duplicate in flight could land between the rejection and that look. The host's copy was then right,
the root matched, and the device kept the outvoted bytes. A test that delivers a real duplicate at that
moment showed it. The uploader is now told of each rejection before the block is freed.

## Fuzzing

`tests/transfer/test_bulk_fuzz.py` is a donor that holds the key and writes mutated frames, plain and
packed. A model in Python says which blocks must be stored. A harness around the parser alone would run
faster and could be guided by coverage, but the header has four fields, and this way the real thread,
TLS and sink are under test too. `make test` sends 400 streams, and `make sanitize` 20,000,
once of one step and once of shipments.

Neither the fuzzer nor the sanitizers found a fault. To check them we planted three: each of the bounds
on a frame's length and on its block number off by one, and a signed overflow. All three failed the
short run, but the third at first left no report: gcc's shared UBSan runtime ignores `log_path` beside
ASan's, so it is linked statically. OpenSSL, Zstandard and xxHash are not instrumented, and leaks are
not checked.

A review of shipments found that a stream would wait for ever for a block of a cancelled freeze, and
keep its memory. One run of their tests under ThreadSanitizer, with larger stacks, found a counter read
without its lock. The heap did not grow over 900 connections.

The tests of forks are left out of `make sanitize`. One hung there, and so did 1 of 1,000 children in a
loop. Its backtrace ended in ASan's own allocator, on a lock that a thread of the parent had held.

Other tests mutate control messages and descriptions, and put 600 idle and malformed connections on
the bulk port during a pull.
