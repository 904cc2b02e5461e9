# Several targets for time and memory are missed

Subject: Views. Rank 4. Open.

**Found by** the project's own benchmarks.

**How it shows.** [The benchmarks](../../docs/benchmarks.md) print each miss in bold. These have no entry of their own: the p95 for 300 MB, a step's overhead, peak memory,
the donors' lost training, replacing a lost region, a donor that slows down, a checkpoint's time, `Replica`'s step, and a large joiner's work, which first counts in its third sync.
With a sampler, a joiner's [first batch also waits for its lease](join-waits-for-a-lease.md).
[Two programs of earlier bugs](../last-programs.md) miss their bounds too: a rare far sync takes a round trip more with CUBIC than with BBR, and a 30 s pull over narrow uplinks can cost the group over 1 s.

**Tried.** The benchmarks' page links to what is known of each cause. A large joiner's wait and its donor's loss [have been traced](../after-the-admission.md), and the first shortened.

**Test.** `tests/known/test_speeds.py` times `Replica`'s step against plain PyTorch's. Its model is far smaller than the benchmark's, so fixed costs weigh more.
The others need an idle machine with 32 cores, so only the benchmarks' commands show them. On modelled links, the donor of `straggler.json` that slows down costs only 0.03 to 0.07 s, so no seeded test shows that miss.
