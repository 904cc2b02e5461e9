# Parts that are kept packed

## The problem

For each join a donor read its state, packed it, hashed it and wrote it into the pool. That was over half of its work, and it fell on cores that also train.
Under streaming a part changes once in a hundred steps, so nearly all of that work can be done ahead.

## The design

A donor with a large budget has a second range of slots, its *stock*. While it serves nobody, it packs each part that the last update left alone, through the same reads that serve a joiner. An order for that version is then sent from the stock.

| choice | why |
| --- | --- |
| A range of its own, and not idle copies in the pool | The prototype kept copies until their slots were needed. A quarter of them were stale, and every slot had all its pages. Here a block lies packed at the start of its 64 KiB, and the rest is never touched. |
| Only the budget beyond 1.1 times the state | A checkpoint may need the first share, for its copy or for snapshots. Nothing then has to be evicted. |
| Off by default for trainers | It takes three quarters of the state in memory, and packs a part after every sync, for 40 joins a day among 160 workers. A holder exists to serve, so it has a stock if four times the state's size is free. |
| Only for states with seals | Without them an undeclared write would leave a part stale, and nothing would show it. |

A stocked copy outlives the check against its seal, so two things could make it wrong. A part that is repaired under its old version clears the stock.
A bit that flips in the stock fails the joiner's checksum. A donor that is asked for one stocked shard a third time therefore clears its stock and ends the session, and the joiner dials again and gets fresh copies.

Half of [the simulator's](simulated-turns.md) sealed workers have a stock, and `tests/transfer/test_stock.py` plays these cases on real links.

## Its gain

Each figure is one run of `python -m benchmarks.real --start imported --model shapes`, without and then with `--packed`, on the shared cores of a busy machine.

| | 0.4B, loopback, 3 cores | 0.6B, loopback, 11 cores | 0.35B, `dense`, 11 cores |
| --- | --- | --- | --- |
| the donors' core-seconds for a GB | 0.79, 0.36 | 0.77, 0.39 | 1.58, 1.13 |
| `join`, s | 1.39, 0.76 | 0.52, 0.34 | 0.88, 0.86 |
| ... over plain TCP | | 2.4, 1.6 | 0.89, 0.86 |
| training lost by a donor, s | 0.05, 0.02 | 0.01, 0.01 | 0.02, 0.02 |
| peak memory over state and model | 1.26, 1.78 | 1.19, 1.72 | 1.30, 1.82 |

The targets over plain TCP are 1.2 on loopback and 0.75 on `dense`, and both are missed at these sizes. About 0.1 s of each join is fixed, which is a third of the loopback one.
With a stock the joiner is the limit, at 0.83 core-seconds for a GB. A second pair on loopback took 0.55 and 0.37 s.
On the 25 Gbps of `full`, 0.4B took 1.53 times as long as plain TCP, and 1.40 times with a stock, against a target of 0.85. Larger states have not been timed.
