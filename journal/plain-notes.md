# A usual note opens no account, and is not judged in full

**Problem.** Every member reads every member's note in each sync, screens the offers and settles the leases. Among 1,000 workers that took 42 ms of each 400, and 67 ms with a mixture of 100 sources, whose labs' batches cut each lease into about 25 spans.
The aims were 15 ms in all, and 10 for the sampler. The notes were 157 KB of each record.

The floor is to decode 1,000 notes, about 1.5 ms, and to copy and encode 2 MB of state, about 1 ms.

## Where the time went

A profile of the mixture among 1,000 gave these shares. Encoding the state's values had 28%, most of it the screening's eleven values for each worker. Counting the samples in leases had 19%, screening 16%, writing the accounts as text 12%, settling 9%, and decoding the notes twice 4%.

## The changes

They were measured one after the other, on busy cores, with the mixture. Those cores gave 120 ms at the start.

| change | a sync, ms | the sampler's share |
| --- | --- | --- |
| At first | 120 | 68 |
| The leases' moving numbers are two tables, and a lease's spans are rewritten only when it is opened. The standings are one value. Lists of ASCII texts are tagged without recursion. | 27.5 | 11.7 |
| A trusted worker's offer that is in line skips the rest of `judge`. The notes are decoded once. The spans' table is joined from bytes. | 18.4 | 9.9 |
| A lab's few batches go in one turn of a lease. The state shrank from 2.7 MB to 2.0. | 16.7 | 8.5 |

**The ledger** (`data/ledger.py`). A report that only moves a lease on changes two numbers in its row. Anything else opens the `Account`, and takes the path that it always took: a note, a missed sync, a batch with a record, a refill, an end. About 30 of 1,000 are opened in a sync.
What is lent and what is open come from array operations on all spans. Used spans stay in a lease's text until it is next opened, which happens at the same step on every member.

**The notes** stay MessagePack, in its shortest form: whole floats as integers, trailing defaults left out, and sizes and timings in 32 bits. That took 157 KB to 92, with no change to what reads them.

**Not built: rows of fixed width,** which were the first plan. They would save about 3 ms of decoding and perhaps 25 KB more. But the books, the pace, the progress and the screening all read headers, and each would need a second form.

## The result

These are CPU times in milliseconds from `python benchmarks/group/sampler.py 160 1000`, with and without `--sources 100`, on idle cores of a busy machine. Each is a run's median, with the worst sync of all runs in brackets.
Among 1,000 the two versions ran alternately, three times each, and among 160 once. "Before" is 1d93c143.

| workers | sources | a sync: before | now | the sampler: before | now | after a quarter die: before | now |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 160 | 1 | 6.9 (8.5) | 2.8 (3.6) | 2.4 | 1.2 | 7.8 (11) | 3.3 (6.3) |
| 160 | 100 | 9.8 (11) | 3.2 (3.6) | 5.4 | 1.6 | 11 (13) | 4.1 (7.6) |
| 1,000 | 1 | 42 to 45 (104) | 13.9 to 15.9 (23) | 15 to 16 | 6.0 to 7.3 (12) | 53 to 62 (117) | 17 to 18 (45) |
| 1,000 | 100 | 66 to 70 (98) | 15.5 to 18.1 (24) | 38 to 41 | 8.0 to 9.1 (13) | 81 to 88 (133) | 20 to 25 (71) |

So the sampler meets its aim in a usual sync, and the whole sync is at its aim with one source and just over it with a mixture. Of 16.5 ms with the mixture, decoding took 3.8 with the collections that it sets off, screening 3.3, dealing 6.5 and encoding the state 1.7.

## Checks

`tests/outer/test_plain_notes.py` plays the stories with both short cuts turned off, and requires the same state after each step. It also requires that a member which parses the leases anew writes the same bytes as one that has kept them.

## After many deaths

When a quarter of 1,000 workers died, the sampler took twice its usual time for two rounds. A sampling profile showed two causes.

- **The quarantine** had 2,090 spans, eight for each dead worker, and each was parsed, judged and written in every sync. A dead worker's neighboring batches are now one span, and a stream's lap is looked up once and not for each span.
- **The accounts.** A lent batch with any record opened its account in each sync, so that its worker's survival could clear the mark, and each report cut the span again. But nothing reads the mark of a single death while the batch is lent. It is now cleared when the lease ends.

The two were timed together, on quiet cores, three times alternately. These are the medians of the sampler's share in the two rounds after the deaths, in milliseconds, with the worst sync of all runs in brackets:

| 1,000 workers | before | now |
| --- | --- | --- |
| One source | 12.5 to 14.4 (74) | 6.7 to 7.7 (15) |
| 100 sources | 16.7 to 18.1 (64) | 8.4 to 9.5 (22) |
| 100 sources with blocks, and so [reserves](reserves.md) | 18.6 to 21.7 (81) | 8.2 to 9.3 (23) |

In the profile, on busy cores, the first cause had about 15 of 33 ms in the first 60 syncs, and the second about 25 of 45 ms in the next 100. The one sync in which the 250 die takes 37 to 58 ms in all.
