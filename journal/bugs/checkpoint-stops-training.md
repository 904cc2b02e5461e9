# A checkpoint over a slow link stopped training, with memory to spare

Subject: Operators. Rank 3. Fixed.

Found by an independent test of checkpoints, by a model. Three workers held 600 MB in parts, and `pull` ran
over 200 Mbit/s. The group took no step for most of the pull.

With no budget, a pool of a state with parts never grew for a checkpoint, whatever was free. It now may, by up
to half of the memory that is free when the checkpoint comes. The figure is read then and not at the start,
when the trainer has yet to take its own. The longest gap in that case is now 0.3 s.

The donors together hold one more copy during the pull. Where that does not fit, training still waits.

Test: `tests/transfer/test_stays.py::test_training_does_not_wait_for_a_checkpoint_that_free_memory_can_hold`.
