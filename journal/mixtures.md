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
a lab with a wrong rate into the weights. So that batch is now skipped and counted after 20 tries.

A run whose last data belongs to an absent lab waits, and says so. Ending would turn a minute's outage into lost data.

**Restores.** A source that grows keeps what was dealt, and the new samples are woven into the rest of its epoch. A name that vanishes while another appears may be a renaming, which would repeat everything, so that is refused until the program says `None`.
A dropped source's positions in unused batches become holes, and are counted.

**Skipping** is an argument of `restore`. It takes the unused leases and then n fresh samples, since the next n samples that the saved run trained on lie somewhere in those two. It first ran after the new sources were applied, and a test
showed it skipping a just-added source in place of the spike's data. It now runs under the saved weights.

**Outages.** The loader tells an outage from bad samples by reading others at random. With a rare source on a bucket that is away, nearly all of those would load, and its samples would be blamed. So the controls come from the source that failed.

## Checks

`python -m tests.outer.mixed_stories A B` plays the streaming stories on mixtures with labs, through added, grown, dropped and moved sources, skips and lost labs. Each sample must reach each weight once or be counted, and never leave its lab.
400 states that 87b1b0e9 wrote, with changed seeds, sizes and open leases, went on in exactly the batches that that release gave. Eight are stored.

`python -m tests.faults.mixture FOLDER` records five real trainers in three labs and a holder, on three sources of which one is a lab's. The run has joins, kills, the loss and return of that lab, a change of weights, a handover that adds a source and appends to another,
and a restore that skips. Each sample moves a block of its own in each part, so the sums say what they hold. In the first run, 4,900 samples reached each part once, and the other 800 reached none and were counted as skipped. The judge refuses four forged records.

## Blocks

With `block`, whole blocks are shuffled, and then the samples within a window of four. A lease is a range of positions, so it lies in one window or two.
