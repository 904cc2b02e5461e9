# The last check of 0.6.0

A model that wrote none of the code brought [the list of promises](promises.md) up to date, recorded real workers under faults for 30 minutes at fd82cc14, and judged the records.

**No record shows a lost or doubled sample, two states for one step, a wrong gradient that counted, or a wrong checkpoint.** One rule broke once, with no loss, as told below.
Of the 239 promises, the records check 47 whole and 64 in part. The list gives each verdict, and names the 128 that they do not check.

## The loads

The method is that of [the main job under faults](the-main-job-under-faults.md). Under streaming, each sample moves one block of every stage by exactly 1, so each total says which samples it holds.
For the core API, every word of the state follows from the whole history, and each sum is recomputed. Five jobs ran side by side on 15 cores of one machine, which a run of the tests shared for a while.

| job | seed | state | machines | features |
| --- | --- | --- | --- | --- |
| Large streaming | 73901 | 516 MB | 9 trainers, 3 stable holders and an evaluator, in 4 regions up to 80 ms apart | Early pulls, models on `meta`, a pool, observers, NAT, handovers to empty disks, and crowds at a founder. Offers had 2.9 MB at first. |
| Small streaming | 73903 | 13 MB | 5 trainers, a standby and a holder, in 3 regions | Early pulls, a mixture with a lab's own source, blocks, unreadable samples, a wild rate and a bucket. |
| Large core | 73902 | 537 MB | 5 members and a standby, in 3 regions with no delay | Parts, a layout that changes, a sampler, and sums of 1.5 MB. |
| Small core | 73904 | 4 MB | 6 members and a standby | The same with small sums, NAT, and gradients whose length changes. |
| Serial core | 73905 | 0.3 MB | 6 members and a standby | One fault at a time, so that the times can be judged. |

| | large streaming | small streaming | large core | small core | serial core |
| --- | ---: | ---: | ---: | ---: | ---: |
| faults | 179 | 400 | 265 | 682 | 383 |
| of those, failed routes between regions | 12 | 21 | 19 | 48 | 34 |
| syncs or steps | 1,992 | 2,622 | 988 | 7,808 | 7,461 |
| epochs, on all branches | 42 | 27 | 18 | 183 | 175 |
| joins | 166 | 195 | 94 | 231 | 144 |
| handovers; restores; recoveries | 3; 3; 1 | 11; 4; 1 | 0; 0; 5 | 0; 3; 9 | 0; 0; 0 |
| checkpoints read back | 155 | 234 | 21 | 88 | 38 |
| violations | 0 | 1 | 0 | 0 | 0 |

The faults were kills, notices, silent deaths, pauses, hangs, cuts of hosts, links and routes both ways and one way, resets, connections that were lost without a word, packet loss, slow links and flipped bits.
Streaming also had routes that drop large packets, firewalls that close, short queues near the needed rate, backlogs, spikes, and flips in frozen weights and in the sidecars' sums.
Both streaming runs ended with their data, and with equal weights on every trainer. The small one lacked just its two unreadable samples in each epoch.

With one fault at a time, the longest gap between steps was 0.8 s for a death or a leave, 1.5 s for a pause or a cut, 1.7 s for a failed route, and 2.6 s for a hung trainer.

## What it found

| finding | outcome |
| --- | --- |
| Five workers saved to a bucket at once. The late one got its own manifest's URL, which was gone within a second, once later steps had been saved. | This is the violation. The current checkpoint was later and sound, and such a URL [lasts no longer by design](bugs/saved-url-is-already-deleted.md). |
| When all trainers had died beside a standby and a holder, their replacements were refused after 10 s, and did not wait for `recover`. | It was not traced. They joined at their next try. |
| Before that commit: a member that rests has no vote, so five members had three voters, and two deaths stopped the run. | The guarantees now say so. |
| Before that commit: a worker that was held back was named as a slow link, three times in 340 s. | 0a18d38c changed that. In the small streaming job, which has such a worker, no member was then named without a fault in the ten seconds before. |
| At ca3b87de, one step waited 35 s for its update to spread, 26 s of it after every fault had ended. It followed three slow links, a death and a cut link, during a handover's drain, on starved cores. | **It was seen once, and not traced.** It did not recur in three short runs with slow links, or in the last check. |
| At f23db18d, one link near the needed rate made the other trainers wait 4.9 s. | [A fault in stripes can cost over 3 s.](bugs/one-fault-stalls-stripes.md) |

## How the loads and judges changed

- **For the large states.** The tally's gradient is sparse, the core's words are checked in C, and a step hashes the whole state before it and the changed parts after it. The operator waits longer before it gives up a start.
- **For today's interface.** A wild worker declares `inner_differs`, totals are decoded in the formats that keep a zero, and the operator gives no `take-over` where holders carry the run. A last handover lowers `epochs`, so that the data ends.
- **Stricter or new rules.** No gradient of a damaged state may count, whatever the state's size. New rules cover failed routes, frozen weights, observers and pools.
- **Two rules are narrower than at 22d16f27,** as in the earlier checks. Losses are ordered by their syncs, and a flip's age counts only syncs with offers.

Violations were then forged into three of these records, and the judges found all of them: 34 in the large streaming one, 31 in the small, and 30 in the large core one. The rules for times with one fault at a time have no forgery.

## What the check got wrong

- It first moved the tally in an optimizer of its own, which passed by the muting of gradients, and so counted batches twice. It now uses plain SGD.
- A forged loss was missed in a mixture, since later epochs run ahead of the count of complete ones and can hide it. A new rule asks that each sample has lately been in every stage exactly as often as it was dealt.
  At the end that was so for 976 of the large run's 1,000 samples, and within the last 374 s for every sample of both runs. Its limit, 40% of the run, was set while the records grew.
- The large streaming job's first start was given up by the operator after 15 s, before any step, and it was started again with the same seed.
- Holders seemed to grow by 1 GB for each checkpoint. That was the client, which restored each file in the holder's process. Without that, a holder stayed at 1.4 GB through seven saves.

## Fresh seeds

The simulator played the 20,000 seeds from 49,000,000 at fd82cc14, and 19,999 kept every promise. In 49011380 the judge was wrong: a donor sent the right bytes of a part that had not changed since before a recovery. The judge was mended, and the seed passes.
Of 7,524 runs that had a wrong state, the judge excused 670 that stopped or asked, and 383 that went on in silence. In 226 of those, no right copy was alive.

The 20,000 seeds from 47,000,000 and 48,000,000 had four failures at 11b5ad0a. One was the judge's, and two were faults that are fixed, one of which [stopped the run](bugs/stranded-member-holds-up-a-tie.md). The fourth is [a join that takes 0.2 s too long](bugs/joiner-waits-for-later-joiners.md), which is open.

## What was not checked

Several ranks, GPUs, `Replica`, plain DiLoCo, the connectors, revocations, a change of release, full disks, budgets, more than 13 machines, and the times of joins and of faults under streaming.
No disaster met three undisturbed holders. No large worker lived for over nine minutes, which says little about slow growth. Streaming without a sampler ran only for four minutes, at f23db18d, and lost nothing.
