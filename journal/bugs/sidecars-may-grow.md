# A long check saw growing memory, and one stall

Subject: Group. Rank 3. Fixed. The pool is capped, and two long runs show no leak.

**Found by** an independent check under faults at ec9bbba2, by a model.

**How it shows.** The judge reported growth five times. In three of those, a sidecar gained 9 to 13 threads. It also reported one stall.
In [a later job of fourteen workers](../the-main-job-under-faults.md), one sidecar's threads went from 10 to 34. Neither record was kept.

**Joins and deaths leak nothing,** at 784a3c2d. Three members with a state of 48 MB and striped sums served 200 joiners, two at a time. Each joiner was killed or stopped after 0.7 to 4 s.
From the 20th joiner to the last, two sidecars stayed at 28 to 33 and 23 to 26 threads, and at 140 to 144 and 133 to 139 MB. The trainer did not change at all.

**The threads that come and go are the streams'.** The first guess was the event loop's pool, which could grow to 32 and never shrinks. It is now capped at 8, and the sums have 8 of their own.
The pools' and the streams' threads also have names now, which the check records. It then ran with striped sums through 154 faults, among them 28 cuts and 31 flips.

| a sidecar's threads, in 646 samples | most |
| --- | --- |
| native streams | 92 |
| the event loop's pool | 2 |
| the sums' pool | 3 |
| all others | 8 |

So the guess was wrong. In the nine sidecars that lived longest, the streams' threads rose and fell by dozens, and all others together stayed between 8 and 11.
Each stream has a thread, and an unused one is kept for 60 s. A member that begins to own stripes for twelve others therefore gains 24 at once, as the one of fourteen did.

**Nothing that is in use grows.** [Two streaming runs](../the-series-under-faults.md) of five workers lasted 28 minutes each, with 207 and 383 faults, and 54 and 132 joins under names that were never used again. Three workers lived throughout.
The second, at 00b6e593, also counted each sidecar's objects and asked its allocator once a minute.

| the three sidecars of the second run | minutes 4 to 8 | 12 to 16 | 24 to 28 |
| --- | --- | --- | --- |
| descriptors, median | 43 to 44 | 41 to 43 | 40 to 43 |
| threads, median | 24 to 25 | 23 to 25 | 22 to 24 |
| shared memory, median MB | 26 to 27 | 31 to 33 | 29 to 32 |
| private memory, median MB | 50 to 52 | 54 to 60 | 60 to 64 |

Python's live blocks stayed between 186,000 and 199,000, and the heap in use near 15 MB. No kind of object and no container of the library's grew.
What rises is the heap's free memory, in steps: from 20 to 30 MB of addresses to 44 to 75, nearly all in the first 15 minutes. That is glibc's high-water mark, probably from the bursts of up to 109 threads. Whether its last few megabytes stop over days was not measured.
The trainers kept their descriptors, and gained at most one thread. Their memory, with the check's own in it, rose by 30 to 40 MB, and by at most 5 in the last ten minutes.

**The stall** was never seen again. The one stop of those runs followed the death of two voters of three, and was reported after 1.7 s.
If the first was the judge's label `stall`, some survivor did not report a lost majority within 5 s. In 80 simulated losses of a majority, the last survivor
reported it after 1.7 s in the median. The six slowest took 3.0 to 3.7 s, and each was a member with no vote. A busy machine could add the rest.

**Test.** `tests/net/test_loop.py` has the cap. The stall has none, since no case is known.
