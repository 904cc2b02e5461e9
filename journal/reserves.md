# Each worker has a reserve, which is not dealt yet

**Problem.** With `block`, a refill lay in one window of four shards. But every refill came from the front of the stream, which the whole group moves. So among 160 workers the next one lay in another window, and a worker
downloaded 41 times the samples that it used. At 7B that is about 400 Mbit/s for each worker, and a bucket's egress for all of it. The floor is 1.

## The options

| option | verdict |
| --- | --- |
| Longer leases. | A lease counts as dealt, so every change of weights would come that much later. A death would make all of it suspect. |
| Interleave a fixed number of lanes in each source's order, and let each worker prefer one. | Nothing would be dealt far ahead, and any number of sources would be served. But the order would depend on the group's size, and a lane that a slow worker shares is read twice. It needs a new stored order. |
| Divide the whole epoch among the workers, and steal by halves. | It reads the least. But a restore with new weights would find each source in 160 pieces, which no phase can describe. |
| **A stretch of the stream for each worker, of bounded length, which the clock leaves out.** | Chosen. The order is unchanged, and a sampler without blocks has no reserves, so every stored state goes on as it did. |

These were compared by argument, and only the last was built.

## The design

`data/reserves.py` keeps a start and a count for each worker and stream. A worker that needs batches takes returned ones, and then its reserve's. With none left, it takes over a departed worker's, or opens a new one, or takes the far half of the largest.

**Length.** A stretch of R samples touches R plus one window of each source, since its ends are anywhere. Aligning the ends gains nothing: a batch across the edge opens the whole next window, and short batches break programs that rely on full ones.
So R is twice the sources' windows together, up to 32 leases.

**Changes come on time.** The first sketch had the group deal 16 rounds ahead, so that every scheduled change needed the reserves given back. Instead a reserve's samples do not count as dealt, and no reserve is opened past the next change of weights or batch
size, the lap's end or the run's end. Near one, each worker gets its share of what is left, and the last are split by halves. A lap's last batch is never reserved, so the rules that ask whether an epoch has fresh batches needed no change. Only the
reserves of a lab that is away or slow can outlast a change. They then become returned batches, as all do at a restore that changes a setting.

**A skip stays exact.** The saved run's next n samples may lie anywhere in the reserves, and in new ones that workers opened after the checkpoint, which cannot know how many joined. Advancing each reserve by its share would miss a fast worker's.
So each stream has a room that bounds all its reserves, and that grows by at most a quarter of what is dealt. A skip passes over n, a quarter more, and the room. Among 160 workers the room is 32 million samples, or 21 minutes of training. The price is a slow start: reserves
reach their length after 125 rounds, and a worker reads 1.9 times what it uses in rounds 50 to 150.

## The result

`python -m benchmarks.group.mixture` plays 160 workers at 0.6 to 1 of full speed, with batches of 64, for 300 rounds. These are counts, from one seed. A worker opens this many times the samples that it uses:

| block | sources | deaths in a round | before | now |
| --- | --- | --- | --- | --- |
| 128 | 1 | 0 | 1.2 | 1.2 |
| 512 | 1 | 0 | 1.8 | 1.5 |
| 8,192 | 1 | 0 | 14 | 1.5 |
| 25,000 | 1 | 0 | 41 | 1.6 |
| 25,000 | 1 | 0.02, or 40 a day | 42 | 1.6 |
| 25,000 | 1 | 1, or 2,000 a day | 56 | 3.6 |
| 25,000 | 3 | 0 | 97 | 2.6 |
| 25,000 | 10 | 0 | 160 | 6.5 |

A reserve of one window gave 2.0, and one of four gave 1.5, at twice the cost to a skip. Those workers report no unsent batches, so a real death has a few more readers.

**Deaths first undid most of it,** with 1.9 and 14. A dead worker's batches went one to each witness, so that a deadly one would show, and each of those read four shards for it. After a first death they now go to two workers, and are spread only after a second.

**What did not help.** Keeping returned batches from a joiner left its first lease in the same four to eight shards, and was taken out. The commit "Deal a joiner's first lease from one reserve" has it.

**Time.** Among 1,000 workers on 100 sources, reserves raised the sampler's usual sync from 7.5 to 8.5 ms to 10.8 to 11.2, on quiet cores. Keeping the parsed reserves from one step to the next, and storing the ledger's lags in two bytes where they fit, took that from
11.0 and 10.7 ms to 9.5 and 9.5, in two alternating runs on busy cores. The two were not timed apart.

## The loss

The runs of [the first comparison](mixtures.md#blocks) were repeated, with 8 replicas and two seeds. Each step now draws on every worker's window, and not on one or two.

| order | before | now |
| --- | --- | --- |
| Single samples | 1.747, 1.746 | |
| 200 sorted shards | 1.836, 1.844 | 1.789, 1.788 |
| 200 shards of shuffled documents | 1.753, 1.755 | 1.750, 1.750 |

## Checks

`tests/data/test_reserves.py` has a case for each rule. `python -m tests.outer.reserve_stories` plays the mixtures' stories with sources twelve times as long. 400 seeds passed, with reserves in 61% of their steps. The recorded run of a mixture passed with them too.

## What stands in the way

Many sources with large blocks are still read several times over, since one stretch serves them all and is bounded. Lanes would mend that. After a restore that changes a setting, the returned reserves are read without preference, for up to 25 rounds.
