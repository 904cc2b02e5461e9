# Under streaming DiLoCo, samples that counted as used reached only some parts

Subject: Training. Rank 1. Fixed.

Found by an independent test of the adapter, by a model, which gave each sample a weight of its own in each part. A leave, a pause of 6 s or
a restore each left up to a round of a worker's samples in only some parts. Very uneven steps did the same with no fault.

A batch was settled when its worker reported it, although it reaches the group over a whole round. A worker that missed a sync also reset
that part, and so dropped its steps.

`data/leases.py` now keeps an account in the sampler's state. Each offer says how many batches of the lease it holds, and a batch is used
once every part has carried it. When a lease ends, the rest is dealt again with a mask of the parts that have it. The trainer takes the
gradient away from those parts, after clipping. A restore does the same for every lease. A worker that misses a sync keeps its steps and
adds the group's change. One that must drop work, after a reload or weights that are not finite, gives up its lease, so there is one way for
work to be lost and it always returns the batches.

Options that lost. Dealing a missed sync's batches again costs a round of computing for one part in a hundred. Keeping the mask in each
`Case` would have tied it to the rules that halve batches, so it goes by position. Holding the unfinished batches in the lease would unpack
a round of them for each worker at every step.

A wrong guess was that this would be enough. Nothing was lost any more, but the finder's program still failed: an offer's weight was the sum
of its steps' weights, and the offer itself grows with its steps, so a sample of a worker with 40 steps counted less than half as much as
one of a worker with 100. With a sampler, the weight is now the steps' mean.

Costs. Each leave, death or restore has up to a round of that worker's batches computed again. A paused trainer's host holds up to one copy
of the synced weights. A slow worker now makes the group's step shorter, in proportion to the samples that it lacks. `sampler.epoch` rises
up to a round later. The header of a sync and the sampler's state have new fields, and older states open. The rounding error of a worker's
last offers is [still lost when it goes](last-offers-rounding-error-is-lost.md).

The finder's program still fails now and then, by rounding alone. It wants 0.15 of a weight that should be a third, after the errors of five syncs. A copy reads each sync's own change, in which
rounding stayed under 0.35 of a sample. All 76,800 counts were exactly 1 in six runs, in two of which the old rule named 3 and 21 samples. One gradient that lacks one part fails the copy.

Tests: `tests/data/test_carrying.py`, and `tests/torch/schemes/test_streaming_sampler.py`, which reads each sample back from the synced weights.
