# A second `found` in one process trained a round's samples twice

Subject: Training. Rank 2. Fixed.

**Found by.** An independent test of the PyTorch adapter, by a model.

**How it showed.** Under both DiLoCos, a worker left between two batches and founded the run again with no restore. 31 of 200 samples counted twice.

**Cause.** `found` takes the model's weights, which held steps that were never sent, and the sampler dealt those batches again.

**Fix.** `found` marks those batches as used, if the model still holds them: no state was loaded, its weights are not the synced ones, and they are [still those of its last commit](evaluation-before-founding-again-repeats-samples.md).
The first attempt checked only the first, and so lost 31 samples after the manual's `model.load_state_dict(replica.synced())`. A program that edits its weights by hand can still repeat that round.
It also left those batches' banned samples out of `skipped`, which a later test showed.

Going back to the synced weights lost: it would undo what the program wrote to the model between the two runs, and a write through `.data` shows only in a hash of the whole model.

**Cost.** None.

**Test.** `tests/torch/schemes/test_streaming_sampler.py::test_a_process_that_founds_the_run_again_repeats_no_sample`
