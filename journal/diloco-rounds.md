# A DiLoCo round that is not one step of the group

A round was one step of the group, and ranks change only between steps. So a standby that was promoted 1 s into a round of 10 s
counted 19 s later. A sidecar judges its trainer by three usual steps, so a hang tripled a round, and the slowest worker set the pace.

| option | verdict |
| --- | --- |
| Teach the group ranks in mid-step, a trainer's pulse, and a notice that the step is closing | Three changes to the agreed history, for one scheme. |
| Every trainer commits a small step each second | `commit` blocks, so each second would cost a round trip and the rest of the slowest worker's step. |
| Streaming DiLoCo with one part and no overlap | Its slow workers copy ahead and train on, so workers are never bit-equal between rounds, which programs rely on. A dense offer would also be sent again and again while the others pause. |
| **A thread calls the roll each second, with no payload, and one later step carries the offers** | The thread, its reloads and the sampler are shared with streaming. |

The price is that the group's step is no longer a number of rounds, in `status` and in what `restore` returns. `found` still reads any
step that it was not restored at as rounds. A round also costs one more step of the group, which has no payload.

## Rules that look odd

- **A round closes only when half have really finished.** Closing on a forecast would hide that extra step, but a lone worker that
  evaluates before its last step would lose its round.
- **A slow trainer stops early,** and does not copy ahead. Either way it wastes up to a step, but this one drops no gradient.
- **With steps over 1 s, a trainer also copies before its last.** Or a step of 20 s that overran by 15% would lose the whole round.
- **A joiner has no say in its first round's pace.** Two joiners would otherwise outvote a founder, and stretch its round to theirs.
- **The founder sends zeros if it has no offer in the first round.** It is the only juror, and only a juror can settle the length.
- **Anybody who can finish within 0.3 s is waited for.** The first version waited only for workers at most a quarter slower. With steps of
  milliseconds on two busy cores, that cut a sound worker short in 2 of 9 runs of one test.

## Measured

Three workers on loopback with one core, steps of 0.4 s and rounds of 10 s (`python benchmarks/adapter/torch_pace.py --plain --inner-steps 25`),
beside the same for streaming at its defaults. Figures are a healthy trainer's time in `commit`.

| | before | plain | streaming |
| --- | --- | --- | --- |
| no fault | | 0.30 s in 30 | 0.03 s in 10 |
| one trainer four times slower | it set the pace | 0.52 s in 60, and it was in every round | 0.07 s in 20 |
| one trainer hangs | 20 s | 2.35 s in 31 if in a round's last step, and 0.1 s if early in it | 0.03 s in 11 |
| a standby promoted 1 s into a round counts after | 19 s | 9.2 s, at that round's end | 0.7 s |
