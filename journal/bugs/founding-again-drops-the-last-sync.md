# A second `found` under streaming drops a sync that landed while the worker left

Subject: Training. Rank 2. Open.

**Found by.** An independent test of the fixes to the sampler, by a model.

**How it shows.** Two workers left at a step at which a sync was due, and one founded the run again with no restore. The other's 40 to 50 samples were missing from that part, and were not counted. 028297a does the same.

**Cause.** Leaving waits for that sync, which reaches the synced weights and not the model. `found` takes the model's weights.

**Tried.** [Keeping the founder's own work](founding-again-trains-samples-twice.md) made it worse where the block's last line loaded the synced weights, since the parameters' versions were read after that line. They are now read at each commit.

**Left to try.** Add the late shift in `found` if no version has changed. A program that has written the synced weights through `.data` would then get it twice, so it needs a look at the values too.
`model.load_state_dict(replica.synced(), strict=False)` after the block avoids it, as does a restore.

**Test.** `tests/torch/test_streaming_sampler.py::test_a_sync_that_lands_while_a_worker_leaves_is_in_the_run_that_it_founds_again`, which is expected to fail.
