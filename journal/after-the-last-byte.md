# What a join costs after its last byte

## The problem

In the first whole version (`baseline`), 300 MB crossed the `mixed` links in 225 to 290 ms, and `join`
returned after 760 to 1,120 ms. The report's phases put nearly all of the difference in `admit`, which
on 2 ms links should be one round trip and one record. Over 40 generated joins the p95 was 1,411 ms,
and several of the slowest had an ordinary transfer.

## Three causes

**The sidecar was still starting.** Importing it took 215 to 350 ms, and longer beside a transfer.

| part | cost | what was done |
| --- | --- | --- |
| `site` and the `.pth` files of a full environment | about 10 ms | Start with `-S`, and pass the trainer's `sys.path`. |
| The trainer's half of the library, through `swarmfill/__init__` | about 60 ms, mostly `dataclasses` at work | `worker/sidecar/boot.py` registers the package without running it. |
| numpy | not measured in the sidecar: it was kept out from the start | Loaded after admission, on a thread. |
| Compiling the sources, in a checkout with no bytecode | 60 to 150 ms | `make` compiles them. `pip install` always did. |

**About one join in seven waited a second for a SYN.** Their `admit` ended at 1,297 to 1,453 ms whatever the
transfer took, which is the sidecar's start plus one second. My first guess was the follower's
one-second stall timer, and reading it showed that it could not fire there. What fits is the kernel's
first SYN timeout: the sidecar dials its source just as the joiner's own streams overflow that link's
queue. `net.link` now dials again after 100, 250 and 500 ms and takes the first to connect. I did not
capture the lost packet; the evidence is that the cluster at 1.3 s is gone from every later run.

**The state was walked three times.** Flattening 600 arrays costs about 6 ms and 20,000 about 200, and
it was done to load, to finish and to verify. A tree now keeps its last walk while it holds the very
same objects (0.6 and 25 ms to check), and does the first one while the pin is in flight.

The sidecar now starts in about 110 ms of CPU.

## Options that were not built

| option | would save | why not |
| --- | --- | --- |
| A `prepare()` call that starts the sidecar early | what is left of its start | It moves the cost out of the measured call without removing it, and most users would not make it. |
| Fork the sidecar from the trainer | all of the import | The child keeps the old pages as the join overwrites them, which doubles the memory; and the trainer has threads and perhaps CUDA. |
| A group node in the trainer, handed to the sidecar after admission | the same | Two processes share one incarnation for a while, which is the very thing that lets votes do without a disk. |
| Ask for admission while the last hash runs | one round trip | The record could admit a worker whose state is then found wrong. |

## Result

The same scenarios, alternately, on a quiet 32-core machine; only these changes and the transfer
layer's of the same hour lie between the two.

| `join_ms` | `baseline` | cfe9093 |
| --- | --- | --- |
| `mixed`, 9 joins: median, worst | 590, 1,124 | 383, 558 |
| worst of 10 generated joins, three seeds | 2,563, 961, 1,476 | 1,531, 940, 874 |

## A wrong guess about large updates

Receiving 100 MB spent 150 ms in one `bytes.join`, all of it page faults, with the event loop blocked.
Telling glibc to use huge pages for everything made the same test slower (1.03 s for two hops against
0.57 s). What helped was narrower: a payload over 1 MB between trainer and sidecar lands in one mapping
marked for huge pages, through a 4 MB socket buffer (59 ms for 100 MB against 108; either change alone
gave nothing).
