# A donor grants its streams in the handshake

## The problem

With 25 joiners on the same donors, one step took 2.1 to 2.7 s, and a lost region needed twice its bound. Both had got worse since 87b1b0e9, and nobody knew why.

## What the trace showed

Each thread of each worker was sampled by its own processor time, and each long step was split into its phases.

**The benchmark had no bytecode.** Its machine sets `PYTHONDONTWRITEBYTECODE`, so an editable install compiled 170 modules in every sidecar. `pip install` of a wheel and `make` both compile them once.
The earlier figures were most likely taken that way, and a sidecar has more to compile than at 87b1b0e9. These are three runs of `pile-up` at a4f35e63, on 32 quiet AMD EPYC cores.

| | no bytecode | compiled |
| --- | --- | --- |
| p95, s | 7.6, 5.8, 5.8 | 4.9, 4.9, 4.7 |
| core-seconds for a join | 7.5, 5.6, 5.6 | 4.8, 4.8, 4.4 |
| longest step, s | 2.1, 2.3, 3.1 | 2.2, 2.6, 2.8 |

**The longest step was the storm of streams.** It was the first or second step after the calls. In the first, all gradients were offered on time, and the sum then took 1.2 to 2.3 s.
A far joiner dialled 64 streams to each donor one round trip after its start, and heard of the crowd after three. Each stream cost the donor's loop an `accept` and a thread, and both ends a key exchange.
In `lost-region` that was 0.26 core-seconds of each join, all within one second.

## The options

| option | verdict |
| --- | --- |
| Dial few at first, and the rest once the donor has answered. | [Tried before](swarm.md#measurements). A lone far join is over a tenth slower. |
| Guess the crowd from the machine's load. | Taken out before, since it is a guess. |
| Tell the crowd in the handshake, and dial after that. | It costs a lone join one round trip. |
| **Connect at once, and start a connection's thread and key exchange only if the handshake grants it.** | Chosen. |

TCP's own handshake takes the same round trip as the link's TLS, so the grant comes just as the connections are up. One that has sent nothing is never accepted, since the listener defers that, and a reset ends it.
The grant is one byte in a private TLS extension, among the encrypted ones. It is what the donor would allow in any case, so the special rule for near donors went.

## Its gain

These are three runs of each in turn, on the same 32 cores, with bytecode.

| | before | after |
| --- | --- | --- |
| `pile-up`: longest step, s | 2.2, 2.6, 2.8 | 1.1, 0.9, 1.5 |
| ... training lost, s | 3.5, 4.0, 3.9 | 2.7, 2.3, 2.8 |
| ... p95, s | 4.9, 4.9, 4.7 | 4.8, 5.2, 4.9 |
| `lost-region`: median time to the first step's description, s | 0.88, 1.21, 0.98 | 0.54, 0.56, 0.56 |
| ... last join, s | 4.4, 4.9, 4.8 | 4.4, 4.4, 4.5 |
| ... core-seconds for a join | 3.7, 4.0, 3.9 | 3.5, 3.7, 3.5 |

The pile-up ends no sooner. Its members now take more steps meanwhile, and on one machine those cost the joiners' cores.

## Fewer messages

Two small changes followed from counting what one joiner of `lost-region` sends. The counts are of one run each, with slowed clocks.

| change | before | after |
| --- | --- | --- |
| A donor that is heard anyway is pinged every 2 s, and not every 0.5. | 374 pings and answers | 106 |
| Peers share an update in eight pieces, while those are between 128 and 512 KiB. | 494 requests and pieces; 450 polls of the node | 283; 359 |
