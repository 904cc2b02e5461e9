# The release on separate machines

## The questions

They were written before the machines were borrowed.

- [The changes for slow links](slow-links-at-scale.md) were timed with a small model on four cores, and no final states were compared. Do they hold for 2.7 billion parameters, followed by a cut route and a lost region, and do all end with one state? Does the stalled start come again? That takes 160 machines of 8 cores.
- Do 1,000 real workers still start within a minute, and how long does `status` take among them? That takes 40 machines of 4 cores.
