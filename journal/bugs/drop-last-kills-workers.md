# `drop_last` was ignored, and a batch of one killed every worker

Subject: Connectors. Rank 3. Fixed.

**Found by.** An earlier test of the connectors, by a model.

**How it showed.** BatchNorm raised on each in turn.

**Cause.** The sampler hands out an epoch's short last batch.

**Fix.** The connectors' sampler leaves it out. A shorter sampler lost, since a shuffled run would always leave out the
same samples. The first try had a fault: [drop-last-drops-sound-batches.md](drop-last-drops-sound-batches.md).

**Cost.** None.

**Test.** `tests/torch/integrations/test_accelerate_alone.py::test_an_accelerate_loops_calls`
