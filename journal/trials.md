# A sample is given up only after a trial of its own

**Problem.** The sampler convicted batches, by counts of failures and deaths that had been tuned on one source and many witnesses. Independent tests, by a model, showed where those counts say too little.
One fatal sample banned 80 to 320 in a lab with one worker. A broken worker got its lab's whole source skipped. Five unlucky deaths banned a sound batch for good.

**The rule.** A sample is given up only if it has failed apart from the other suspects, on a worker that is known to be sound. Whatever is not proven bad is owed.

| option | verdict |
| --- | --- |
| Higher counts for labs | Every count is wrong for some group, and the verdict still cannot be undone. |
| Give a lone witness a quarter of the suspects after each death | It finds the batch, but not the sample, and needs a count of each lease's suspects. |
| Never give anything up, and keep the batch owed | Each later epoch and each restore would owe all its samples again. |
| Try a single sample as a batch of one | BatchNorm refuses that, so a sound sample would look fatal. |
| Fill a trial with samples that were used | They would count twice, since a program's `apply` takes every finite update. |
| **Keep the counts, and let them start a trial among unused samples** | A wrong count now costs only time. It was chosen. |

Only the last was built.

## How a trial goes

The suspects are halved until one is left. A half that is too small is filled with unused samples of the same epoch: up to two samples, or up to a full batch in a program that has had no short one. A piece that succeeds is trained on like any batch, so its fillers count once.
The last suspect must fail twice, among different fillers, since a filler may be the bad one. With one proof, and batches of one, the stories convicted a sound sample on three workers that had each just broken.
Even so, [both proofs can have a bad filler](bugs/bad-fillers-convict-sound-samples.md). So the last fillers must also succeed without the suspect, which is parked meanwhile.

After deaths, one piece is out at a time, and the stream's other suspects wait while a single sample is. A death is proof only if its worker had trained on other batches, and held no other suspect.

| a parked batch | is tried again |
| --- | --- |
| has cost workers | Once a new reader of it has trained. If no death pointed at it alone, also once at its epoch's end. With no filler it is tried whole once, if other workers have died too. |
| failed where nothing succeeds | Once a reader of it has a success. |
| waits for its fillers | If they become suspects themselves. After deaths it then waits for a new reader. |
| found no filler | After a restore, as all others are too. |

**Why a trial waits for a joiner.** Narrowing a batch of 64 costs six more workers. Where nobody replaces them, that would take a group of nine down to one for 63 samples. So a fixed group still loses three workers, or five with long leases, and the batch is owed.
The signal is a worker's first success, and not its arrival. Plain DiLoCo settles nothing at an arrival, and a newcomer's death would prove nothing.

**Full batches.** A program whose batches are all full gets no short one from a trial. What is left over beside a bad sample is kept until there is a batch of it, so up to one batch an epoch stays owed. The halves for a batch that is too large for the memory, and a batch that has lost an unreadable or banned sample, are short as before.

## What went wrong

- A trial's deaths all came just after a replacement, so they made a spell of short lives by themselves, and then proved nothing. A batch of 3 cost 13 workers. They no longer count towards a spell.
- Counting a failure as proof only if the worker's last other batch had succeeded left 4 more of 13 bad samples unproven, and took 392 steps in place of 191. Retries come first, so a worker often has two bad batches in a row.
- A lab's data ran out while its fatal batch was still collecting deaths, so its last pair found no filler and stayed owed. From a batch's second death, six samples are now kept back for its trial. They are dealt once it is cleared, or the data has ended.
- With real workers, a lone witness also got the suspects of the common data, and those that it had been lent a moment before. Four deaths in a row proved nothing. A single sample now goes only to a worker that holds no suspect, and its readers get none of any stream meanwhile.
- Under the DiLoCos, the loss scale was given back only when samples were skipped. A batch that was parked left it at 0.5. It is now given back at each verdict.

## Cost

A fatal sample costs the workers that it did, and then one more for each halving and one for the second proof, if they are replaced. In a lab with one worker that was 8 deaths for a batch of 8.
A sample that is never finite takes three more failed steps for each halving below four, and for the second proof. Parked batches have no bound, since one would skip sound samples, so [those of ended epochs are kept where no step reads them](bugs/owed-batches-pile-up.md).

`python -m tests.outer.bad_data_stories A B` plays mixtures with labs and leases through fatal, unreadable and spoiling samples, outages, broken workers, pauses, skips and changed settings. Each sample must reach each weight once or be counted, and only a bad one may be given up.
