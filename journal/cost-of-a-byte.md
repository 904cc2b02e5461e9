# What a byte of a large join costs

A model of 6.7B joined over loopback in 2.8 to 3.1 s, where plain TCP takes 1.8, and the target is 1.3 times that. One of 3B took 2.3 s on `full.json`, against 1.78.
They now take 2.6 to 2.7 s and 2.0 s, so both targets are still missed on this processor.

Figures are from `python -m benchmarks.real` on 32 virtual cores of a Zen 3, which holds both ends and the links. They are single runs.
Hosts of this kind differed by up to a fifth, so each comparison is of two runs on one host.

## The roofline

| core-seconds for a GB of state, on loopback, before the changes | donor | joiner |
| --- | --- | --- |
| AES-GCM | 0.25 | 0.27 |
| the kernel's TCP, with its copy | 0.38 | 0.27 |
| clearing fresh pages, for the state and the model | | 0.30 |
| packing and unpacking | 0.27 | 0.07 |
| the copy into the pool; the stores to the state and the model | 0.21 | 0.13 |
| OpenSSL's copies, and those of our buffers | 0.10 | 0.07 |
| hashes | 0.05 | 0.04 |

AES-GCM runs at 2.6 GB/s on a thread, since OpenSSL uses the wide AES instructions only with AVX-512. The first three rows are not ours to change.
They come to 1.47 core-seconds, or 1.25 s for 27 GB on 32 cores. Packing, storing and hashing bring that to 1.9 s. The trainers' steps, the sums and the sidecar's start take
about 0.25 s of the machine, and the first 1% of the bytes comes after 0.14 s. So about 2.3 s is the least for this design there.

Memory is nearly a limit too. Each byte of state caused about eight bytes of traffic, or 80 GB/s, and 28 threads that only copied and packed reached 110.

On `full.json` the emulated links take another 8 core-seconds of 62, and TCP's timers and wake-ups on the far links about 7. Matching plain TCP would take a total of about 45.

## Changes

| cause | change | its own gain |
| --- | --- | --- |
| OpenSSL copies each record into its buffer, and we copied it out again to send many at once. The receiver did the same. | The streams frame their records themselves, as below. | On `full`, the join fell from 2.45 s to 2.08, the joiner from 1.56 core-seconds for a GB to 1.37, and the donors from 2.00 to 1.72. On loopback it fell only from 2.89 s to 2.80, the joiner from 1.34 to 1.27, and the donor not at all. |
| Four threads copied into the pool, which held a donor to under 10 GB/s while a third of the machine was idle. | A quarter of the cores do, and at least four. | From 3.38 s to 3.07 on loopback, on a slow host. The first run was also being profiled. |
| The copy into the pool only waited for memory, and the packer then waited to read it again. | A part that the last update left alone is packed on its way into the pool. | From 2.80 s to 2.63 on loopback, and the donor from 1.23 to 1.16. |

The last had been [tried before](packing.md#what-did-not-help) on a few cores of a Zen 5, and gained nothing. That was the wrong test, since a few threads do not fill the memory bus.
With 28 threads on the Zen 3, the two passes took 0.77 core-seconds for a GB, and one pass 0.46, without the sender's reading of the result.
Packing takes twice as long as copying. So a part that the next step is likely to wait for is still copied, as is one on a GPU, and the streams pack those.

## Framing the records ourselves

| option | verdict |
| --- | --- |
| OpenSSL's record layer | It has no way to encrypt from one of the caller's buffers into another. |
| Kernel TLS | It is often absent, as it is on every machine that we have. |
| A faster cipher, such as AEGIS, under a key that TLS exports | It might save two thirds of the cipher's time, by its published speeds. But the streams would no longer be TLS, and the protocol would be our own invention. Not built. |
| **TLS 1.3's records, framed by us and sealed by OpenSSL's AES-GCM** | Chosen. The wire is unchanged, so another OpenSSL can judge it. |

We had [refused this](data-path.md) while the copies were a small share. It is about 120 lines, in `native/core/records.c`, and has no primitive of its own.
The handshake, the key derivation and the cipher stay OpenSSL's, which hands over the traffic secret through its key log callback.

The one new danger is that two parties hold a key. A donor sends before the joiner's last flight has come. If that flight were bad, OpenSSL would send an alert
with the nonce of our first record. So it may write nothing once it has sent its own flight, and a test fails without that rule.
Other tests have the system's OpenSSL read our records across a key update, and send us records of random sizes and padding that are then damaged, dropped, repeated or swapped.
2,000 such streams passed under ASan and UBSan.

## What did not help

| idea | numbers |
| --- | --- |
| A lower priority for far streams, so that a busy machine prefers the near link | On `full`, 2.52 s against 2.49 in a run without the pacer. The near link carried 3.6 GB in place of 3.2 to 3.4. |
| No pacer, in case it took late threads for a full link | That run of 2.49 s. The near link slowed just as much without it, so the cores set its rate. |
| Send buffers of 8 MB on half as many far streams | 2.37 s on that host, and 1.98 against 2.08 together with packing into the pool. The gain may be real, but is within the spread. It needs `wmem_max` of 4 MB, and a way to tell the joiner so. |
| A third of the send buffer on loopback, so that it stays in the cache | 2.87 s against 2.80. |
| Huge pages for the pool | In a loop with just its two passes, 0.75 core-seconds for a GB against 0.77. |
| Ordinary stores into the pool; less prefetching in the packer | In that loop the copy took 0.54 in place of 0.37; the packer took 0.46 to 0.54 in place of 0.39. |

## Arrays that are not in C order

Each read used to transpose them into a copy, with numpy, on one thread and in slabs so that a step could interrupt it. The native scan now follows their strides,
one block at a time, so it needs no copy and no slabs. A joiner's arrays still land in a copy, which the same code fills and empties on several threads.

| core-seconds to hash a GB, on a Zen 5 | 3bb0b7c | now |
| --- | --- | --- |
| 8192 x 8192 of float32, transposed | 4.3 | 1.0 |
| 11008 x 4096 of float16, transposed | 3.8 | 2.5 |
| 3 x 20,000,000 of float32, transposed | 1.9 | 0.13 |
| any of them in C order | | 0.05 to 0.08 |

On three busy cores, a join of 300 MB fell from 1.6 to 2.3 s to 0.5. In C order it takes 0.25.

## Very many arrays

200,000 small arrays joined in 2.4 and 2.7 s on the Zen 3, and now in 1.9, on another host. Each gain below is from a trace or a loop on a Zen 5, where the join took 2.3 s.

| change | its own gain |
| --- | --- |
| A load whose arrays all stay skips the planning of new ones. | 0.2 s |
| The walk makes fewer calls for each array. | 0.2 s |
| The objects of the first large walk go straight to the collector's oldest generation. | 0.15 s |
| A description's tensors are decoded only if their bytes differ from the joiner's own. | Not timed. It came after the 1.9 s. |
| The last check of a load reuses the walk just before it. | 0.06 s |

Half of what is left is the joiner's first walk, and a fifth is six checks that no array has changed its form. Only reading numpy's structures from C would shorten those much.
