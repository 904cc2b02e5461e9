# A join that is bound by cores

With [packing](packing.md), a model of 3B should cross `full.json` in about 1.2 s, where plain TCP takes 1.75. The pull took 2.4 s, and after the changes below 2.1.

Figures are single runs of `python -m benchmarks.real --hosts tuned`, with a trace of each link, on 32 virtual cores of an AMD EPYC without AVX-512.
One machine holds all the workers and the links. In the runs marked noisy, its host kept those cores waiting for 30 to 130 s in all.

## The roofline

| links | packed bytes over the links | the planner's model, with its round trips | measured pull; join | plain TCP, in other runs |
| --- | --- | --- | --- | --- |
| `dense`, 3.4 GB | 1.27 s | 1.54 | 1.60; 1.70 | 2.1 to 2.2 |
| `eighth`, 3.4 GB | 1.37 | 1.72 | 1.89; 2.12 | 2.0 |
| `full`, 12.4 GB | 0.94 | 1.24 | 2.08; 2.23 | 1.75 |

The model is `tests/transfer/links.py`, with packing, send buffers of 4 MB and the dialing of more streams added. On `dense`, each link was full by 0.2, 0.4 and 0.7 s, in the order of their distance.

On `full`, 27 to 31 cores were busy for most of the pull. That made about 70 core-seconds before the changes, and 55 after them, of which the joiner took 18 and the donors 22.
The rest went to the emulated links, the kernel and the trainers' steps. To match plain TCP on that machine, the total would have to fall to about 43.
The first join on a fresh machine took 7.1 to 7.3 s, since its host had yet to give it the memory.

| a donor's streams, on a Zen 5 | share of their time |
| --- | --- |
| `send`, with the first half of the emulated link | 27% |
| waiting and waking | 21% |
| packing, with the first reading of the pool | 16% |
| the cipher | 8% |
| OpenSSL's copies, and ours | 6% |

## Changes

| cause | change | its own gain |
| --- | --- | --- |
| The live weights and the last hashes each took a pass over memory. | A sink stores each block to a second place, and keeps the hashes that it has verified. | Not timed apart from their use in the join. |
| Streams write neighboring blocks at once. Each thread that faults on a huge page clears 2 MiB, and all but one are thrown away. | One thread maps each page, and those that wait map the next ones. | The joiner's core-seconds for a GB fell from 1.72 to 1.47, and the join from 2.40 s to 2.23. On five cores it gained little, since few threads ran at once. |
| A near donor has no window, so its bytes pile up in the sockets of a joiner that is short of cores. Those blocks seemed stuck, and were asked for again. | The joiner's patience grows by the time for which its own sockets have held unread bytes. | Four runs had wasted 870 to 1,090 MB of that donor's (noisy), and three afterwards 0 to 11, on a calmer host. In the model, the waste fell from 15% to none. |
| Each grant of credit was spread over all the streams, and few carried enough to count as a long run. | The pull as a whole counts as long, and then sends up to eight blocks at a time. | Within the noise by itself. |
| A tuned link of 25 Gbps and 27 ms had 96 streams. | It gets those that its rate needs, about 40. | With the row above, a donor's streams took 15% less time on five busy cores. On 32, the last three rows together took the join from 2.52 s to 2.40, on two different machines. The model's times are unchanged. |

## What did not help

| idea | numbers, from the model |
| --- | --- |
| Tripling the pace in each round trip, in place of doubling it | At most 20 ms on any of these links, for a larger overflow. |
| Dialing every stream with the first handshake | Nothing. The pace limits the first round trips, and the streams do not. |

In the model, a donor on `dense` that falls to a twentieth costs 0.02 to 0.05 s more than its lost rate explains. In the lab, with a state that every step rewrites and on busy cores,
`donor-dies` and `donor-slows` ended 0.1 to 0.4 s after the bound for unpacked bytes, which is 0.6 to 1.0 s after the bound for packed ones. They wasted 10 to 19 MB, probably on parts that had to begin again at a newer step.

## Not built

- A donor that sends from the trainer's memory, with no pool, would save about 0.2 core-seconds for a GB. The trainer would then have to wait for the links, or copy a part before each write.
- A joiner measures rates in unpacked bytes, and a donor keeps to them in packed ones. So the pace of bfloat16 is 1.4 times looser than intended, and the window does the limiting. Long stretches of zeros make the measured rate swing.
