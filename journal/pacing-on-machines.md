# The new pacing on separate machines

## The questions

They were written before the machines were borrowed. One machine of 32 cores holds four such workers, and the simulator has neither real queues nor hosts that withhold cores.

- Do [several open deals](fixed-roles.md) and longer steps work with syncs of 14 MB on real links, through a crowd's entry, slow links and a cut, and do all workers end with one state? That takes 40 machines.
- Among 160, how long do the trainers wait, with 81ce9419 and with this code in turn on the same machines? Does a crowd of 134 now come in one wave? Only that size has shown either fault.

## The method

`benchmarks/fleet` ran the real adapter and sampler on virtual machines of 4 cores, in four regions 30 to 80 ms apart. The model had 1.08 billion parameters, and a sync 14.5 MB. A step was a sleep of 0.4 s.
The three runs among 160 were made on the same machines, in the order of the columns. Plain TCP brought the median machine 1.20 Gbit/s. The slowest got 0.53 and the fastest 4.74, and the syncs need 0.57.
**These hosts were not starved,** as those of [the release's run](last-machines.md) were. So they cannot show whether its 23% of waiting is mended. Each column is one run.

## 160 machines

| | 17a55a96 | 81ce9419 | ff95ff8c |
| --- | --- | --- | --- |
| **Time in steps; waiting, %** | | | |
| no fault | 95.6; 1.2 | 95.8; 1.2 | 95.7; 1.1 |
| 25 join | 96.0; 1.1 | 95.9; 1.2 | 95.2; 1.5 |
| 30 slow links | 91.9; 5.3 | 94.6; 2.1 | 93.0; 4.0 |
| a cut route | 95.8; 1.4 | 95.9; 1.2 | 94.9; 1.8 |
| **Offers that count in their own sync, %** | | | |
| 25 join | 99.6 | 99.1 | 99.7 |
| 30 slow links | 98.1 | 92.0 | 98.5 |
| **The sums** | | | |
| plans that were replaced | 18 | 17 | 5 |
| the slowest sum after the cut's heal, s | 8.3 | 2.8 | 4.3 |
| **134 join the founder, s: half; 90%; last** | | | |
| members | 21.1; 23.2; 26.9 | 25.7; 29.6; 33.7 | 19.3; 21.3; 40.9 |
| work counts | 28.4; 29.5; 31.7 | 29.1; 33.8; 38.6 | 23.0; 25.5; 42.3 |
| states' worth from other regions | 28.8 | 56.1 | 30.4 |
| half of the 25 count after, s | 16.5 | 19.8 | 18.0 |
| the most memory of a machine, GB | 15.6 | 13.8 | 15.8 |

In every run, workers that ended at one step had equal states, and nobody had to pull again.

## Where the time goes

This is the last run.

| phase | limit | half | 90% | last | up to the 90% |
| --- | --- | --- | --- | --- | --- |
| The crowd's imports | | 3.0 s | | | Computing |
| ... its pull ends | | 18.7 s | | | Sending or receiving for 90% of the time |
| ... members | | 19.3 s | 21.3 s | 40.9 s | |
| ... work counts | | 23.0 s | 25.5 s | 42.3 s | Waiting for a first sync |
| Calm training | 96.9%, since `commit` takes 3.1% on a CPU | 95.7% | | | The sidecars sent for 39% of the time, computed for 41% and waited for 20%, on 1.2 cores and 0.56 Gbit/s. A sum took 0.76 s. |

Why the last joiner of that run was 20 s late was not traced. The empty cells were not kept.

## 40 machines

The trainers' waiting went from 4.3 to 6.7% beside joiners, and from 3.4 to 2.6% beside a cut. It stayed at 2.9% when calm, and at 4.3 to 4.4% beside slow links. All states were equal.

## The answers

- Several deals and long steps work on real links. The slow sums after the heal may be [a stream that stood still](bugs/stream-stands-still-after-a-new-series.md), which was mended later and has not run there.
- On hosts that are not starved the old pacing was already near its limit, and the new one gains nothing. Beside slow links it trades 2 to 3 points of training for 6 points of offers that count at once.
- The crowd comes in one wave. Nine tenths are members a quarter sooner, with half the traffic between regions.
