# The timings of release 0.6.0

## The problem

The manual's figures came from ten commits, and most from single runs. Two comparisons of small joins with 87b1b0e9 had met starved hosts, so a slowdown was not ruled out. `Replica` had not been timed beside DDP since the sums were redesigned.

[The manual](../docs/benchmarks.md) now has one series for each figure. This entry has what it leaves out. Each series had a fresh virtual machine of 32 cores, and its two sides alternated three times.

## The series

| series | sides | the host withheld, of the time that it gave |
| --- | --- | --- |
| 300 MB with seed 74411, and the sums | 87b1b0e9, 11b5ad0a | up to 1.4% |
| `lost-region`, and DDP | b76a68b9, 11b5ad0a | 1 to 29% |
| Prepared joins with seed 74411, and DDP | 87b1b0e9, 11b5ad0a | 5% in the first run of 87b1b0e9, and then under 1% |
| A trace of the wasted bytes | 11b5ad0a, 9348b405 | 18 to 28% |
| Joins with no lead | c240ceee alone | up to 2% in the first round, and then 37 to 189% |
| torchft, and 200,000 arrays | c360c440 alone | 4% in Swarmfill's first round, and otherwise under 1% |
| The real job, unequal links, and 300 MB with seed 74523 | 87b1b0e9, fd82cc14 | up to 1.3% |
| 300 MB with seed 74523, and the crowds | 61ab3ef, fd82cc14 | under 1% |
| The sums, float32 and eight ranks | 87b1b0e9, fd82cc14 | 31 to 79% in the first three runs, and then up to 3% |

Both releases ran the real job under today's benchmark, by `--python`. 87b1b0e9's `prepare` pulls nothing. For the unequal links, each ran its own version of the benchmark.

## What is worse than at 87b1b0e9

- **Work counts later after membership,** by 0.1 to 1 s on `slow` and by 0.35 to 0.4 s at 6.7B. At 6.7B, `join` returns 0.41 to 0.43 s after the admission, since it writes the model then. On `slow` it returns at once, and the cause was not traced. From the process's start, work still counts 3.5 s sooner there, and 0.3 to 1.6 s sooner at 6.7B.
- **A donor of 6.7B lost 0.40 to 0.51 s,** against -0.29 to 0.33. The old release's first two runs had usual steps of 451 and 465 ms, which hid their losses. Its third is the fair one, and it lost [0.5 to 0.6 s before](cost-since-22d16f27.md).
- **On unequal links, an eighth to a quarter of the offers missed their sync,** where the old release counted all. A card of 1 Gbit/s has little to spare for 36 MB every 0.4 s. The old release lives with a lag of about 20 steps, and this one rests a member until the backlog is repaid. That had not ended after 28 s in two runs of three, and in one the lag stayed at 30 to 33 steps. The last table follows a longer run.
- **A small sum took 3 to 5 ms longer,** of 155, at 11b5ad0a. The one quiet round of fd82cc14 showed no difference.
- **One prepared join of seed 74411 is slower.** It took 736, 856 and 930 ms, against 605, 704 and 633. A log of each restarted draft showed [the cause of its waste](bugs/first-flight-is-dropped-for-a-finished-peer.md), which both releases have. We had first taken the waste for new, since three runs of the old release happened not to show it.

| `--scale 0.25`, once, on eleven full cores | 8 to 28 s | to 48 s | to 68 s | to 88 s | to 108 s |
| --- | --- | --- | --- | --- | --- |
| offers that count in their own sync, % | 89.7 | 96.6 | 100 | 100 | 100 |
| highest lag | 19 | 6 | 4 | 2 | 3 |

## Further runs

| seed 74411: median; p95, ms | 87b1b0e9 | 11b5ad0a |
| --- | --- | --- |
| stock hosts | 624; 1,042 and 632; 1,036 and 564; 1,054 | 634; 1,144 and 647; 1,094 and 560; 969 |
| with `prepare` | 448; 688 and 464; 764 and 427; 560 | 406; 771 and 444; 842 and 404; 724 |
| ... in a second series | 512; 680 and 454; 704 and 376; 1,264 | 434; 736 and 394; 857 and 412; 1,030 |

| a step of `Replica`; of DDP, s | 128 tokens | 512 tokens |
| --- | --- | --- |
| 87b1b0e9 | 1.49; 1.39 and 1.37; 1.18 and 1.40; 1.26 | |
| 11b5ad0a | 1.51; 1.20 and 1.41; 1.24 and 1.37; 1.26 | 2.91; 2.57 and 2.68; 2.49 and 2.79; 2.66 |
| ... on a busier host | 1.56; 1.12 | 3.07; 3.14 |

Two more runs on that host were cut off by our own limit of 120 s. A whole run takes 101 to 117 s.
In the last series, sums of 0.25 MB took 169, 177 and 156 ms at 87b1b0e9, and 166, 164 and 156 at fd82cc14. Those of 37 MB took 497, 691 and 272, and 528, 319 and 283.
On the starved host, 200,000 arrays joined in 1.26 to 1.80 s. With no lead, the worst donor lost 0.00 s on `dense`, 0.50 on `full` and 0.07 on loopback, in the quiet round.

The 1,000 simulated members were those of `benchmarks/group/growth.py --striped 1000`, timed over three spells of ten steps, and with each member's time kept. Founding them takes twelve minutes.
At c240ceee the leader took 37 to 43 ms, and the busiest other member 12.6 to 14.2. Other work shared the cores both times.

## What was not timed again

`git show fd82cc14:docs/benchmarks.md` has the earlier figures with their methods, and `git show 0d356107:docs/benchmarks.md` and `git show 1888eee:docs/benchmarks.md` have older ones.
A sync of a hundredth of Llama 7B last took 85 to 95 ms of one core with AVX-512, and 117 to 127 ms with AVX2 (`benchmarks/group/sync.py`). `make bench` fails if it takes over 400 ms, which is the time between two syncs.

These targets were missed when they were last measured:

- From its process's start, a joiner of 3B with untouched memory was a member **2.0 s** after its roofline, against 1.
- A step of a `Replica` that is alone took up to **1.18** times as long as plain PyTorch's, against 1.1.
- The lab's 24 GB joined in **4.8 to 5.0 s**, against 3.55, and cost **1.6 to 1.9 s** of training, against 0.2. Its 3 GB missed by less. Both used an older transfer.
- Crowds other than the pile-up and the lost region missed their targets for time, pauses and wasted bytes.
- A join whose best donor slowed down ended **0.54 s** later than the links allowed, against 0.3.
- A checkpoint of 3B took **11.2 s**, against the disk's own 5.6, and cost **0.5 s** of training.
- Checking a large state other than streaming's [takes three hashes in each step](bugs/large-states-wrong-gradients-count.md), against a goal of a tenth of the step.
- A new process's first gradient counted up to **1 s** late under `Replica`, and **6 s** late under `StreamingDiLoCo`.
- A step with updates of 400 MB took up to **3.3 s** when a member was killed, against 3.
- A model of 20,000 tensors took **2.2** times as long to join through the adapter as plain arrays did, against 1.15.
