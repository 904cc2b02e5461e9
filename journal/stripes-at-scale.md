# Stripes among 1,000 members

Two costs of a [sum in stripes](sums-in-stripes.md) grew with the group. One owner's death made the others open 2,600 to 4,700 connections, each of them cold.
And the leader spent 85 to 141 ms of a 400 ms step on the protocol, at 3bb0b7c on a busy machine.

## An owner's death

Every member dealt the cells itself, round-robin by rank. A death shifted every later member of that region into the next cell, where it knew none of the 16 owners.

| option | result |
| --- | --- |
| Cells by a hash of the names, with no memory. | Not built. The cells would be uneven, and a death that merges two of them would still open some hundreds of connections. |
| Choose each stripe's regional head by a sequence of its own. It came from the fraction of a product with the total of all shares, so any change moved nearly all heads. | Kept. By itself it gives 1,700 to 3,600. |
| The leader names the cells in its plan, and a new deal leaves members where they were. | Kept, for when the rates change. A replacement that gets a share opens 81 to 314. The ranges in its cell all shift, so this is not enough for a death. |
| Give a dead owner's range to its two neighbors. | Not built. A fast owner's range would land on two slow ones. |
| **The seat stays, vacant. Its range is divided among the cell's other seats by their shares.** | 25 to 92. No other stripe moves, and a member that only missed a step gets its own back. |

A cell that has lost over a quarter of its shares is dealt anew, so vacancies give an owner at most a third more to do. A plan grows by about 2.5 bytes for each member.
A new leader takes over the cells of the last plan that it followed. Before, it began with equal shares, whatever the links.

`python benchmarks/group/stripes.py --seed N` gave this for seeds 0 to 2. The updates have 35.8 MB, and the links 1 to 25 Gbit/s. Eight owners and the fastest die, one in each trial.

| members | connections | new after a death | the same before (seed 0) | busiest link over its bound, before and after a death |
| --- | --- | --- | --- | --- |
| 8 | 23 to 37 | 0 to 12 | 0 to 10 | 1.00 to 1.72; 1.25 to 1.78 |
| 40 | 179 to 318 | 2 to 94 | 10 to 25 | 1.00; 1.00 |
| 160 | 1,972 to 2,377 | 7 to 127 | 56 to 314 | 1.00; 1.00 |
| 1,000 | 17,017 to 19,468 | 25 to 92 | 2,639 to 4,743 | 1.00; 1.00 |

In a small group one fast owner can hold over a quarter of its cell, so its death still causes a new deal. The earlier figures are of five random owners, and may miss that one.

## The leader's time

The stripes were the suspects, and were only a tenth of it. A profile showed that the leader weighed all 1,000 claims about the state five times in a step, since it asks for its
ruling at every poll while the stripes move. It now keeps the ruling for as long as the facts are the same. Members likewise keep a plan's layout, and the leader its cells.

The figures are processor time in `Node.poll` for each step, in the simulator, with 1,000 members and an audit at every step. Each is one run of seven steps on a busy machine.

| | the leader | the next busiest | the median member |
| --- | --- | --- | --- |
| Before | 73 ms | 11 ms | 3.1 ms |
| With the ruling and the layout kept | 38 ms | 8.6 ms | 1.4 ms |

At b681358, which also keeps the cells and the total weight, the leader makes 15% fewer calls. But that run took 44 ms, which misses the aim of 40. The machine was far more loaded, and the next busiest member took a third longer too.
The leader also had 139 messages in a step, where it had had 118.
By the profile, the ruling is about 30 of the 35 ms. `python benchmarks/group/growth.py --striped 1000` measures the busiest member in the same way.

The simulator leaves out the decoding of messages, and its updates have four stripes. Working out the duties for 515 real stripes takes 1.7 ms, in a step whose plan has changed.
A quarter of what remains is the one weighing. A state that is checked in turns does not pay that at every step.
