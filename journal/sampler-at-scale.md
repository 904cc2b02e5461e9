# The sampler's work follows the leases, and not the batches

**Problem.** Every member runs the sampler in `apply`. It kept a dict of 16 fields for each batch, and unpacked every lease three times in a sync. That took 249 ms of each sync
among 160 workers and 1,206 ms among 1,000, and 360 and 6,474 ms after a quarter died. Deaths near an epoch's end made it shuffle up to an epoch of batches in every step.

Each sync brings one report from each worker, so the floor is a few microseconds for each worker. The state is also copied after each step, and encoded whenever it is hashed, at about a microsecond for each number in it.

| change | what it gives |
| --- | --- |
| Batches stay in spans until their fates differ. A report moves one number. | A worker has about a dozen spans in place of 136 batches. |
| The state holds each lease and each returned span as one JSON text. | Among 1,000 workers and 100 parts it encodes about 3,000 values in place of over 100,000. |
| A span that is dealt again has one byte for each part: how many of its leading batches that part has. | A death costs one small array operation. Masks would differ for every batch, 34,000 of them when 250 die. The form also holds after a second death, since parts always get a prefix. |
| The shuffle is inverted to find the batches that hold a suspect sample. | No batch is shuffled in `apply`, except a suspect's own. |
| One silent death under a lease bars no other epoch's batch. | Preemptions, which are nearly all deaths, cost no such search. |
| The lender keeps the accounts that it has just written. | A usual sync among 1,000 workers went from 26 ms to about 15. |
| Suspects are spread over the workers in pieces, and not one by one. | After 250 deaths there are about a thousand pieces in place of 9,000. |

**Wrong guesses.** msgspec does not omit the defaults of a struct that is encoded as an array, so each span came back with a record of its own, and was cut up at every report. That took 187 ms
and 7 MB among 1,000 workers. A span with no record now has `None`. Rebuilding a lease's whole list for each suspect that was reported took half of the worst sync, so only the reported spans are replaced now.

**Built later,** in [plain-notes.md](plain-notes.md), which has today's figures. One numpy table for all workers would make the usual sync nearly free. It would need a second form of each rule for the unusual cases, and the group's headers already cost as much to decode.

**Costs.** The state is larger in a calm group, since numbers as text and empty fields take room, and it is smaller after deaths. A batch that is dealt again counts as used only once every part has had its turn,
so the last epoch can end up to a round of empty syncs later. At 1,000 workers the headers' tuples set off a full collection every 30 syncs or so in a process without PyTorch, which adds 30 ms. That is not the sampler's, and remains.

## The result

Every member runs the sampler in each step. Under streaming with 100 parts, a sync costs it this many milliseconds, with copying and encoding its state:

| workers | usual | worst | worst after a quarter die | state |
| --- | --- | --- | --- | --- |
| 160 | 1.9 | 2.4 | 5.1 | 0.23 MB |
| 1,000 | 12 to 14 | 25 | 34 | 1.5 MB |

These are CPU times in three runs of `python benchmarks/group/sampler.py`, on one core of an idle Zen 3. The benchmark calls `gc.freeze()`.
In a program that does not, a full garbage collection can add about 30 ms to a sync.
