# A mixture is one line of positions for each set of labs

**Problem.** "Each sample once" needed one fixed index that every lab could read at random. A user who added an annealing set at a handover trained on all 1,792 used samples again. Labs with different data of equal length
lost half of it in silence. A joiner's first 320 samples lay in 158 of 200 shards. The data behind a spike could not be skipped, and a change of batch size needed a handover.

The constraints: holders run none of the program's code, so all of it must be replicated values. Every member runs the sampler in each sync. And the rules for bad batches, deaths and half-carried batches are
subtle and well tested, so they should not be written a second time.

## The options

| option | verdict |
| --- | --- |
| A ledger for each source, and batches of one source | A refill of 34 batches is then up to 34 spans in place of one, so the state and each sync grow with the sources. And each inner step would see one source. |
| One line of positions, with a table from position to source | Ten billion entries. |
| One line, in which a lab's samples are holes for the others | Every batch of another lab would be short, and would leave a debt of single samples. |
| **A line for each set of labs, whose positions are computed** | Chosen. A span is still a start, a size and a count. A sync's cost does not depend on the number of sources. |

These were compared by argument, and only the last was built.

## The design

| layer | file in `data/` | maps |
| --- | --- | --- |
| stream | `catalog.py`, `balance.py`, `dealing.py` | The sources that the same labs may read share a stream. Stream 0 is everybody's. Each has its own range of positions. |
| phase | `phases.py`, `supply.py`, `weave.py` | A stretch of a stream, to its sources' own positions. |
| edition | `shuffle.py` | A source's position, to an epoch and an index. |

A plain sampler is one source, one stream, one phase and one edition, so its positions are what they were. An earlier state only gains those three values.

**The weave.** A phase knows how many samples each source gives in it. The sources are halved again and again, and each half has its rounded share of every prefix. So a range of the stream is one range of each source, each within a few samples of
its share, and a sample's position can be computed backwards in seven steps for 100 sources. The quarantine needs that to find a deadly sample without shuffling.

**Laps.** The quarantine's rules speak of epochs: within one no sample comes twice, and a batch is pressing once its epoch has nothing fresh. A mixture has no common epoch. So a phase of several sources ends when the first of them ends an epoch,
and such a *lap* takes the epoch's place in every rule. A lap is rounded up to whole batches from the other sources, if that adds under 0.5%. The rounding of small counts is dithered, or a source with under half a sample in each lap would starve.

**The state does not grow.** A phase is forgotten once no span lies in it, also if an older one is still held by a stuck worker. Editions and slots grow only with restores that change something.

**The clock** of weights and batch sizes is the count of samples dealt, and not the count reported. It never goes back, and the n-th sample of the run has the weights of n whoever gets it. It leads `samples_used` by the leases, about a round.

**Labs.** A reader's refill has what would meet its stream's share if all workers were equally fast, plus its part of the stream's credit. Credit is capped at two refills for each reader, and is zero while it has none. So a lab that returns gets
no burst, which would break the shares of the following rounds and be a shift of distribution of its own. What it has missed is counted, and `status` shows it. Checkers, witnesses and the two workers that must agree on a fault are chosen among
a stream's readers. Otherwise a lab's held batch would wait for a trusted worker that may not read it.

One story in a thousand never ended. A lab's last batch was truly outsized, and its workers were all new. Only a worker that has been in line may vouch for such a batch, and with no fresh data none could get there. Letting them vouch would let
a lab with a wrong rate into the weights. At first that batch was skipped and counted after 20 tries. That dropped sound samples if the lab's rate was at fault, and a lab with fresh data left, or with one worker, still kept the run waiting for good.
Now each stream counts the steps in which a reader was held back since one was last trusted. After 300, and while all are held, the run goes on to its next weights and to its end without that stream. Its samples are `owed`, and a restore deals them again.
A held worker clears itself on the common data while there is any, so a wild lab no longer churns its own.

`sampler.epoch` once read each stream at its first unused position, and let the last stream speak for a source. A source that had moved to other labs was then early. It now takes each source's least position in any phase that may be open.

A run whose last data belongs to an absent lab waits, and says so. Ending would turn a minute's outage into lost data.

**Restores.** A source that grows keeps what was dealt, and the new samples are woven into the rest of its epoch. A name that vanishes while another appears may be a renaming, which would repeat everything, so that is refused until the program says `None`.
A dropped source's positions in unused batches become holes, and are counted.
So did those of a source that lost a lab, and a drained handover thus skipped 94 of 100 samples. Now each unused stretch gets a phase of its own in the source's new stream, with what its parts have carried. The clock leaves those second positions out. `samples_used` is low by the old ones until their batches are used, about a round later.

**Skipping** is an argument of `restore`. It takes the unused leases and then n fresh samples, since the next n samples that the saved run trained on lie somewhere in those two. It first ran after the new sources were applied, and a test
showed it skipping a just-added source in place of the spike's data. It now runs under the saved weights.

**Outages.** The loader tells an outage from bad samples by reading others at random. With a rare source on a bucket that is away, nearly all of those would load, and its samples would be blamed. So the controls come from the source that failed.

## Checks

`python -m tests.outer.mixed_stories A B` plays the streaming stories on mixtures with labs, through added, grown, dropped and moved sources, skips and lost labs. Each sample must reach each weight once or be counted, and never leave its lab.
Of 4,400 seeds two never ended: the one above, and one in which the story kept a finished trainer in the group, as the only checker of a held batch. A real one leaves.
400 states that 87b1b0e9 wrote, with changed seeds, sizes and open leases, went on in exactly the batches that that release gave. Eight are stored.

`python -m tests.faults.mixture FOLDER` records five real trainers in three labs and a holder, on three sources of which one is a lab's. The run has joins, kills, the loss and return of that lab, a change of weights, a handover that adds a source and appends to another,
and a restore that skips. Each sample moves a block of its own in each part, so the sums say what they hold. In four runs of four, 4,900 to 5,044 of the 5,700 samples reached each part once, and the others reached none and were counted as skipped. The judge refuses four forged records.

## Shares

Within a stream any stretch has the weights, to a few samples. Between streams, `python -m benchmarks.group.mixture` plays five labs for 30 rounds, with a kill and a join in each. Two sources of 10 and 5% belong to one lab and to two.
This is the worst miss of any source over any ten rounds, in points of the share and as a part of its own weight:

| workers | the owning lab is as fast as the others | it has 0.6 of their speed |
| --- | --- | --- |
| 10 | 0.23 (2.3%) | 0.61 (6.1%) |
| 160 | 0.07 (1.4%) | 0.77 (7.7%) |

The aim was 1%, which is met in points and not as a part of a small weight. The slow lab's miss is from the first three rounds, while its credit builds up. Later rounds are each within about 0.3 points.

**A wrong guess.** Ten workers first missed by 0.71 and 1.15 points. Measuring each lab's pace left that at 0.73 and 1.27, and was taken out. The cause was that a dead worker's batches counted twice, once for each deal. The balance now goes by what is out or used.

## Blocks

With `block`, whole blocks are shuffled, and then the samples within a window of four. A refill is a range of positions, so it lies in one window or two. On real processes, a joiner's first 320 samples lay in 4 of 200 shards, where they had lain in 158.

**The loss.** `benchmarks/curves/blocks.toml` trains the small transformer of [the curves](streaming-curves.md) for 2,000 steps, in the order of the real leases. The text is a dictionary in alphabetical order, so a shard's words all begin alike. These are held-out nats for each character, with two seeds:

| order | 8 replicas, streaming | data-parallel |
| --- | --- | --- |
| Single samples | 1.747, 1.746 | 1.690, 1.695 |
| 200 shards, window of 1 | 1.888, 1.898 | |
| **200 shards, window of 4** | 1.836, 1.844 | 1.733, 1.741 |
| 200 shards, window of 16 | 1.784, 1.782 | |
| 5,000 shards, window of 4 | 1.806, 1.798 | |
| 200 shards of shuffled documents, window of 4 | 1.753, 1.755 | |

So blocks cost 5% on sorted shards, and about a tenth of that on shards whose documents were shuffled when they were written. A window of 16 would more than halve the first, and would break the bound of eight shards. That is why `block` is not the default, and why the manual says to shuffle first.

**What is read in vain.** At first every refill came from the front of the stream, which the whole group moves. So among 160 workers each opened 38 times the samples that it used. Each now has [a reserve](reserves.md).
