# A checkpoint over a slow link stopped training, with memory to spare

Subject: Operators. Rank 3. Fixed.

Found by an independent test of checkpoints, by a model. Three workers held 600 MB in parts, and `pull` ran
over 200 Mbit/s. The group took no step for most of the pull.

With no budget, a pool of a state with parts never grew for a checkpoint, whatever was free. The puller now
times the donors' stay for a second. If the rest would take over 10 s, it begins again and asks for stripes,
for which each donor may take half of the memory that was free when the checkpoint came.

The first fix always grew the pools. A quick checkpoint from the last survivor then took a whole second copy,
which an older test of memory refused. So a checkpoint can still stop training for about 11 s, or for all of
its time where the memory is not there.

Test: `tests/transfer/test_stays.py::test_only_a_slow_checkpoint_takes_free_memory_so_that_training_goes_on`.
