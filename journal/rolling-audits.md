# Audits that roll

This design has been replaced: [every state is now hashed whole at every step](bugs/large-states-wrong-gradients-count.md).

## The problem

An audit hashed the whole state at one step, every 50 hashes' time. The hash ran beside the computing of the gradient, so it was free only
if the trainer left the cores idle for long enough. In the lab the slowest step in 100 was 1.4 to 2.4 times the median with nobody joining.
Nearly every join of a large state also ended with such an audit, in which all members hashed everything at once.

## What a slice may decide

| option | what is wrong with it |
| --- | --- |
| The jury rules on each slice | Every rule about camps, ties and lineage assumes whole states. Two members that are wrong in different slices would each second the other in turn. |
| Remember each part's root, and compare whole roots | A remembered root does not see a bit that flips at rest, and parts change at every step. |
| **A slice, called a spot, only raises an alarm** | A real fault costs one more trip up the trees, and one whole hash that nothing hides. |

If two roots of a spot differ, the leader recalls the round as an audit, just as it does for a gradient that is out of line. Whoever gave no
gradient compares its own spot with the record's, and disputes. So `jury.py` and the rule on roots rule as before, on whole states, and both
[rules against a wrong state](wrong-states.md) are untouched.

Two things had leaned on routine audits. The usual peak is now taken once for each turn, so a wrong state is found before it can give the
second peak that would lift the limit. And a standby's `apply` is proven by a turn of matching spots, as of that turn's first step.

## What a spot is

The design said "a few parts at each step". Parts are unequal, one may be most of the state, and some states have none. So the bytes are laid out in up to 512 rows,
and a spot is the same columns of every row, with the layout and the plain values. A program that differs in a rate, or in much of the state, then shows
at the first step and not within a turn.

Each spot has a cost that does not shrink with it: walking the tree, or for a GPU a copy of everything to the host. At every step that
would have been far worse than before. So trainers report that cost too, and a spot waits until it has earned it. In the limit that is the old whole audit.

The cost of a whole hash is extrapolated from spots, which feeds back: a narrow spot that waits for a core looks dear, so the next is narrower.
The estimate is therefore never above the least of the last three wide ones.

## Newcomers

A new copy [counts only once it has been compared](wrong-states.md#a-copy-with-wrong-witnesses) with the senior juror's, in every byte.

| option | what is wrong with it |
| --- | --- |
| A whole audit of its first step, as it was | The group waits for every member's hash, and for the newcomer's. |
| The ordinary turn | Its first gradient comes 12 s late at 24 GB. |
| Only the senior juror hashes, in slices | A second kind of spot. It saves time only where the members share a machine. |
| **Spots widen while it waits for its rank** | Its first gradient is later by a few steps. |

The leader only estimates when the turn is complete. The worker decides: until its own turn has matched, it marks its gradients as out of line.
A spot that the senior jurors missed does not count, and is covered again.

The share was first a third of a step, and is a fifth, because between regions the computing is only half of a step. The two cannot be told apart
in single runs of `full.json`: the steps of the wait lost about 150 and 170 ms, mostly in an `apply` that found the machine's cores taken by the other
workers' hashing. The first gradient counted 1.6 to 1.9 s after `join` had returned with a third, and 2.3 s with a fifth. The whole join cost
0.88, 0.95 and 1.24 s, of which the rest fell during the pull. It had been 2.8 to 3.7 s, but donors' pauses were shortened at the same time.

## Figures

`python -m benchmarks.group.audits` alternates stretches with the hashing on and off. Its first version ran one after the other, and the machine's drift was larger
than the effect. The figure is the slowest step in 100 with the hashing on, over the median with it off.

| workers | whole audits, d3d3e5d | spots | the slowest with hashing off |
| --- | --- | --- | --- |
| 3 of 24 GB, computing on all of 32 quiet cores (`--gb 24 --steps 100 --busy`) | 2.55, 2.64 | 1.10, 1.13, 1.16 | 1.01 to 1.11 |
| 2 of 6 GB, computing on 8 noisy cores, steps of 200 ms | 1.85, 1.86 | 1.20, 1.28 | 1.17 to 1.22 |
| 2 of 12 GB, waiting for 200 ms on those 8 cores | 1.61 | 1.03 | 1.01 |
| 3 of 24 GB, waiting for 400 ms on 24 cores (the first version) | 1.01 | 1.03 | 1.00 |

The goal of 1.1 is met by a trainer that waits, as one does for a GPU, and just missed by one that fills every core. There the median step is 3% longer,
and the mean 2.4 to 3.5%, where it was 2%. The first row has 80 steps a run, so its figure is the very slowest. A third run of d3d3e5d, the first on that machine, did not end in 85 s.
The last row shows that a hash which fits beside the computing was never a problem.

Both schedules spend 2% of the time by the same measure. In the first row each byte was checked every 33 s, against one whole audit in 31 s. In the third it was every 16 s, against three in 33 s,
where a hash of 0.33 s predicts 16.5.

Hashing each spot inside `commit` was tried as well, so that no computing thread is displaced. In one run that took the three in turn, 200 steps each
on the 8 cores, the median and the slowest in 100 were 249 and 303 ms with no hashing, 252 and 293 beside the computing, and 254 and 298 inside `commit`.
It is no better for a busy trainer, and costs a waiting one 2%.

## The simulator

A simulated block is one point of the turn, like a single flipped bit. The checker refuses a wrong state that trains beside a right one for a whole turn.
Half of the stories now have a state that is checked in spots, where a third had rare audits, and some have spots that are dear.

Two of the first 6,000 seeds failed, both in the checker. It had learned that a lone member's flipped state was the run's only from a routine verdict, and it
did not count a joiner's own `apply` as the second author of another program's state. The next 10,000, from 1930000000, passed. One of 5,000 more
failed, again in the checker: an operator recovered a run from the right state after a wrong one had won, and it called that wrong.
