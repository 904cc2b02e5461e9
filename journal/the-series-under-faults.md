# The sums that run ahead, under faults

A model that had written none of the code checked [the series](sums-ahead-of-the-log.md), [the steady deals](steady-deals.md), the relays and the latest fixes on real processes.

## The method

It is that of [the main job under faults](the-main-job-under-faults.md). Each sample moves one block in each of the model's stages by exactly 1, so every total says which samples it holds. The judge reads that from what each worker applied, and trusts no account of the product's.

- **Every stripe is read.** The blocks are repeated up to 40 times across an offer, and all copies must agree. Offers had 40 to 820 KB. Quantized sums go in stripes at any size.
- **The sums did run ahead.** There were 12 or 24 parts, one for each inner step, and the leader's debug log was kept. Four fifths of the plans were ten slots ahead.
- **Backlogs were made** by stopping all sidecars for about an overlap. The next fault, or one or two joins, came while that was repaid. A quarter to a half of the faults were aimed at the leader.
- **Bits were flipped in the sidecars too,** in the rows of deposits, partial sums and totals that were waiting for their step.
- **New faults of the network:** resets of one worker's connections, one-way cuts, routes that drop large packets, two cuts at once, and links near the needed rate.

Each run had 3 to 8 workers and holders, in up to four regions. The cores were shared with other work, so the times below are rough.

| promise | how the record shows it |
| --- | --- |
| One history | Each step of a run has one total, one state and one sampler on every worker, standby and holder. |
| An offer counts once, and whole | Along every branch of the history, each sample reaches each stage once in an epoch. Without a sampler, at most once, and always if its worker lives on undisturbed. |
| Nothing stale or withheld counts | A sample is only in the totals that name a worker that trained on it. No total holds a step of a worker with a wild rate. |
| A flipped bit reaches nobody | No other state, checkpoint or exported model differs from the history. |
| Handovers and restores lose nothing | The next run begins from the step that the manual names, and the count of samples goes on. |
| A lab's data stays there | No other worker is dealt it, and a run ends with just the missing samples in `owed`. |
| Nothing grows | [Two runs of 28 minutes](bugs/sidecars-may-grow.md). |

## The results

**No run with a sampler lost a sample, and no run counted one twice or gave two workers different states.**

38 runs followed the code as it changed. They had 1,511 faults, 752 joins, 17 handovers, 9 restores, 8 recoveries and 29,689 syncs. The last eight, with 190 faults, were of 2d42818e.
The judge found all 27 violations that were forged into one of those records.

| found | outcome |
| --- | --- |
| A sound member's sidecar ended with a `KeyError`, if another left between a plan and its commit. | Fixed in 3d2dccbc. No release had it. |
| A series went on through a change of relays. This was found by reading. | Fixed in 38595cfe. |
| Under two cuts, unseating left the relay with no owner, so stripes were sent into the cut. | Fixed in 541315c7. Two cuts still stopped the syncs for 1.5 to 7.7 s in six trials, against 1.3 to 8.6 s in nine before. |
| After a cut had healed, two members trailed for 30 s. | Fixed in 541315c7, and by the next. |
| [A stream that only its sender saw end slowed every step.](bugs/half-open-stream-slows-every-step.md) | Fixed. |
| After a handover that holders carried, the run waited for a founder behind NAT, beside trainers that could have founded. | [Open.](bugs/carried-run-waits-for-a-hidden-founder.md) |
| Without a sampler, a sound worker was named slow beside a thin leader, rested again after a reset, and missed eight rounds. Its work of those was dropped, as the manual says. | Seen once, at 2d42818e, on starved cores. [Such work now counts.](bugs/old-work-is-dropped.md) |

**The fix of the streams,** in two pairs of runs side by side, with 21 to 27 resets in each. The second pair had two workers behind NAT.

| seconds: median; worst | before | after |
| --- | --- | --- |
| Until every worker counts again | 4.3; 20.2 and 2.9; 20.0 | 2.6; 12.7 and 1.4; 10.7 |
| The longest gap between syncs | 2.6; 5.1 and 1.9; 4.5 | 1.9; 5.3 and 2.3; 4.7 |

So a reset still stops the syncs for about 2 s, since blocks that were in the socket come again only with a new plan. At 0d356107, before the series, that gap was 2.5 s in the median and 6.3 s at worst.

**A stranded copy with a flipped bit.** In 23 trials of the core API, the last member had fallen behind, its donors died, and a bit flipped in it at about that time.
`recover` never started from a damaged copy, and each of the 30 pulls that fetched one put it aside as unconfirmed. This confirms [that fix](bugs/put-back-copy-hides-a-flip.md).

**A lab whose only worker stays held back.** The run ended, with its 400 samples missing and 400 owed.

## What the check got wrong

- It called a flip unrepaired after 84 syncs. Those were empty and read no part, and the flip was repaired before the run ended. It now counts only syncs with offers.
- It killed two of three voters within 5 s of a join, and took the stop for a stall. The manual allows that.
- Without a sampler it expected whole samples, but an offer is weighted by its steps there. It now looks only for their presence.

## What was not run

Syncs of the real size, more than eight members, several ranks, a bucket, and wild workers without a sampler. The cap of 256 MB on the slots ahead was never reached.

A flip in a deposit that its owner keeps costs the whole step's offers, which go out again with the next syncs of their parts. The second plan probably adds the same damaged copy.
