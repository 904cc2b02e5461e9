# etcd, or an agreement of our own

**Choice: our own Paxos.** The etcd version is in commit `5a97fd6`, and the next commit removes it.

## The problem

Every step is one agreed record, so the agreement's latency is paid 2.5 times a second, across
regions. A home-made consensus protocol is also where a wrong answer is most likely, and it stops
when half of its voters die at once, which preemption can cause. A proven store answers both. So
both were built behind `group/paxos/agreement.py` and played the same scenarios.

## What was built

Debian's etcd 3.4.23, one member for each of five labs, on the lab's shaped links with mutual TLS.
Workers use the JSON gateway through aiohttp, each at the nearest member that knows a leader.

- One transaction swaps the run's `head` key from the last record's hash to the next. Members learn
  the outcome from a watch. The update never enters etcd.
- **Two regions hold an update first.** The record is written by the head of another region, as
  soon as the update reaches it. A receipt sent back to the proposer would cost one more crossing.
  A record with no update, such as an admission, is written by the proposer at once.
- **Reaching etcd is not enough to evict.** Each member renews a 2 s lease. A leader must hear a
  majority of the voters *that still hold leases*. An isolated worker is therefore outvoted, and
  the last survivor is not.
- In etcd's favor: data on tmpfs, pre-vote, an 80 ms heartbeat with an 800 ms election timeout, its
  leader moved to the region with two labs, and the client loaded only after a join has returned.

Not built: etcd's locks (a paused holder writes after losing one), the update in etcd (requests
are limited to 1.5 MiB by default), and writing the record while the update is still on its way (a
dead proposer would leave a decided step that nobody holds).

## Numbers

At `5a97fd6`: `TMPDIR=/dev/shm python benchmarks/agreement.py paxos|etcd CASE`. They were taken with
those files on top of `cd4cb76`; failure detection, which both share, has changed since.

Twelve members in four regions, a 3 MB state, 256 KB updates, 200 ms of compute in a 400 ms step.
*Near* has two regions 25 ms apart and the other pairs at 60 to 80 ms. *Far* has every pair at
80 ms. Three runs each, the two sides in turn, 4 to 10 cases at a time on a busy 32-core machine.
The history checker found no violation in any of the 114 runs. The lab marked 12 machine-limited;
they are kept, and starred in the step table.

| median step, ms | Paxos | etcd | etcd, proposer outside its leader's region |
| --- | --- | --- | --- |
| near | 400, 400, 402 | 400, 400, 491* | 399, 400, 401 |
| far (target 440) | 398, 400, 402 | **508, 519, 524** | **493, 493, 528** |
| near, 1 ms of compute and 1 KB updates | 96*, 97, 98 | 145, 147, 173* | 133, 134, 152* |
| far, the same | 97, 100, 135* | 217, 221, 258 | 217, 220, 222 |

Paxos with the proposer moved likewise gave 399 to 401 ms, and 94 to 98 ms with no compute.

The gap is crossings, not software. With Paxos, gradients come in, the update goes out, and the
heads exchange votes: three at most. With etcd the update goes out, the write goes to etcd's leader,
out to its followers, back, and out again as the commit: six, or five when the writer is beside the
leader. In a trace on the far links, a write took 167 ms to show in a far watch, of which 160 ms
were the links. No better client would help.

| 12 joins, median (worst), ms | Paxos near | etcd near | Paxos far | etcd far |
| --- | --- | --- | --- | --- |
| join | 378 (440) | 400 (524) | 406 (457) | 493 (663) |
| from verified to admitted | 257 (303) | 258 (348) | 268 (351) | 221 (566) |
| until its gradient is used | 1047 (1303) | 1143 (1388) | 1133 (1313) | 1496 (1722) |

Admission is a draw: it varies more between joins than between the two. With etcd on the far links,
two gradients had not been used when the run ended, and are left out of the last row.

| fault, on the near links | longest gap in s (target 3): Paxos | etcd | median step with etcd, ms |
| --- | --- | --- | --- |
| The proposer dies silently | 2.4, 2.4, 2.4 | **1.9, 2.1, 2.2** | 400 to 414 |
| The proposer reaches etcd and no worker | 2.4, 2.4, 2.5 | **1.7, 2.0, 2.3** | 407 to 411 |
| A far region vanishes, with its etcd member | 2.4, 2.4, 2.4 | 2.2, 2.9, 3.3 | 399 to 403 |
| The region of both leaders vanishes | **2.4, 2.4, 2.6** | 2.6, 3.2, 5.0 | 494 to 509 |
| That region is cut off for 5 s | 2.4, 2.5, 2.5 | 2.3, 2.8, 3.7 | 453 to 524 |
| etcd's leader dies | no effect | 1.3, 1.5, 1.5 | 438 to 467 |
| Three of etcd's five die | no effect | stops | |
| 9 of the 12 workers die at once | stops | **3.8, 3.9, 4.3** | 477 to 494 |
| Two regions' workers die holding the only copies of a decided update | stops | stops | |

Paxos kept 398 to 401 ms wherever it went on. After a cut, all twelve came back with either.

| cost | Paxos | etcd |
| --- | --- | --- |
| Lines that decide | 181 | 160 |
| Lines of client | 0 | 269, and 138 more to start it in the lab |
| Dependencies | none | aiohttp and 8 more packages; about 0.2 s to import |
| A worker's peak memory, near, no joins | 93 MB | 102 MB |
| Covered by the seeded simulator | yes | only after writing a model of etcd |
| Operators run | nothing more | five servers that are not preempted, two more ports each |

Those servers also need certificates that name their addresses, disks, compaction, upgrades, and
somebody to keep the leader in the right region. etcd does not read Swarmfill's revocations, and
its gateway ignores the name on a client's certificate, so a revoked worker could still write.

## Wrong guesses, and what failed

- **"etcd removes our own protocol."** It removes 21 lines. etcd orders records, but knows neither
  who holds an update nor who hears whom, so leaders, majorities and nominations all came back.
  Safety of the *order* does move to proven code, which is a real gain.
- **"etcd outlives any number of workers."** Nearly. One survivor of twelve went on after 4.0 and
  4.1 s, and six after 2.9 s (single runs, on a busier machine). But in the last row of the faults, etcd had
  decided step 8, its holders had applied it and died, and the survivors at step 7 can neither
  fetch it nor safely undo it. An operator is needed there too.
- **"Both leaders belong in one region."** The update must leave the proposer's region before it is
  written, so the write then has to come back. Apart is better by 30 ms at most, which is not enough.
- The first no-compute runs kept 256 KB updates, and gave 160 ms against 341 on the far links. The
  trace showed the update alone taking 72 ms for a 40 ms crossing, so those rows now use 1 KB.
- Switching the lease rule off did not make the isolated proposer win in a real run, presumably
  because the others wrote first. Only a unit test shows the rule working.

## Why

For these users etcd costs time at every step and saves it in a rare event. On the far links it
loses 19 to 24% of the steps and misses the 440 ms target. On the near ones it keeps up only until
its leader moves. It exceeded the 3 s limit in 4 of the 9 runs that lost a region, and Paxos in none.
It adds a way to stop, and five servers for five labs to keep alive together.

What is given up: when half of the voters die at once, Swarmfill waits for them or for
`swarmfill recover`, where etcd would usually go on in 4 s. A group whose steps take minutes, which
often loses most of its workers, and which already runs etcd, would be better served by the loser.
Its election is also about 0.3 s quicker, probably because voters nominate a successor unasked,
in one crossing, where Paxos needs a prepare and a promise.

Not measured: more than 16 workers, a real disk under etcd, and an etcd newer than 3.4.
