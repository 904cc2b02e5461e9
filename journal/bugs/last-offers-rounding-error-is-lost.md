# The rounding error of a worker's last offers is lost when it goes

Subject: Training. Rank 2. Closed: [the guarantees](../../docs/guarantees.md#what-no-design-can-promise) state it.

**Found by** a model's reading of [an earlier fix](streaming-loses-used-samples.md), which admitted it.

**How it shows.** An offer's rounding error goes out with the next offer, and a worker's last has no next. The table is for one round of Gaussian moves of 128,000 values, with the product's quantizer and sum.

| | 4 bits | 2 bits |
| --- | --- | --- |
| The lost error, as a share of that worker's round | 10% | 51% |
| Its part along the round's move | under 0.1% | 1.5% |
| The error of that round's mean in a pair, if nobody goes and if one does | 14.2%, 15.9% | 77%, 85% |
| The same among 16 | 14.3%, 14.5% | 80%, 81% |

So the samples count once, with less noise than [every sum](sum-rounds-the-lighter-worker-away.md) has anyway.

**Why it must stay.** Many moves give one offer, and only the dead worker knew which was its own. Training on its batches again would count them twice.

**Tried.** A worker that leaves in good order could go on offering without training. On the rule alone, each further round left a fifteenth of the error at 4 bits and a third at 2, and never none.
That would add a round to every leave, which a preemption does not allow.
