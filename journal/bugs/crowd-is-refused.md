# Joiners were refused because others came too

Subject: Views. Rank 4. Fixed.

## What happened

160 workers that started at once on shared cores did not all join. Some raised `JoinRefused`, with "no member can serve".

## Why

Each joiner dialled up to 64 others, whatever the state's size, so the machine and the founder were swamped with handshakes.
A member hung up on its 257th connection without a word. A joiner gave up after ten seconds without a donor, even if it knew that the run existed.

## The fix

A swarm's size follows the state's. A member that has 64 newcomers says that it is busy, and names other members. A joiner waits for as long as
a member says so, and for ten minutes for members that are silent. [The entry on starting](../linear-start.md) has the design and the figures.
`tests/lab/simulator/test_crowded_members.py` has the tests.
