# Without a sampler, a worker that left in order took its unsent steps with it

Subject: Training. Rank 1. Fixed.

**Found by** a reading of the project's own record, by a model.

**How it showed.** A worker took three steps that `commit` called used, and left while another trained on. Nearly all parts never got them, under either DiLoCo.

**Cause.** A leaver waited only for the syncs that were due.

**Fix.** It stays, and offers each part when the others reach that part's sync. A part whose offer misses gets a second turn. It never brings a sync about itself, and goes as soon as no other trainer is at work.
So workers that stop at one step end with the same weights as before, and with those of a checkpoint that they saved at that step. A drain, in which leavers go on by themselves, would have changed both.

**Cost.** In a run without a sampler, `close` takes about a round of the others' training, and at most two. It takes up to a second more if all stop together, and about 3 s beside an idle trainer. Each commit adds up the parameters' version counters.
[Some leavers cannot stay](some-leavers-keep-their-steps.md).

**Tests.** `tests/torch/schemes/test_parting.py`.
