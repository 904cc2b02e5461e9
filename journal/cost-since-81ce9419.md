# What the fixes since 81ce9419 cost the real job

**Method.** `python -m benchmarks.real --joiner-cores 16 --billions 6.7` ran at 81ce9419 and at 2a82d13c in turn, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores.
It has one donor, on loopback. A star marks a run in which the host withheld over 1% of the processors' time.

| seconds | 81ce9419 | 2a82d13c |
| --- | --- | --- |
| start to membership | 7.88\*, 7.89, 7.91 | 7.82, 7.68, 7.59\* |
| start to counted work | 8.97\*, 8.89, 9.04 | 9.07, 8.83, 8.96\* |
| the adapter's constructor and `join`, after the pull | 0.49\*, 0.53, 0.54 | 0.59, 0.58, 0.56\* |
| training lost by the donor | 0.21\*, 0.51, 0.41 | 0.54, 0.36, 0.53\* |
| a step with nobody joining | 0.439\*, 0.430, 0.430 | 0.428, 0.430, 0.430\* |
| peak memory over what is needed | 1.128, 1.125, 1.126 | 1.139, 1.138, 1.136 |

**Result.** A step is no slower, and a joiner's work counts as soon as before. The join after the pull takes about 45 ms longer, probably because [it asks its neighbors anew](early-pull.md).
The peak of memory is 1% higher, which is the size of one part, as [the repeated outer step](proof-by-parts.md) would need. The runs differ too much to compare the donor's loss.

**Not timed.** Nothing ran with slow links, far donors or many workers. Asking anew takes three round trips, so it costs more from afar.
