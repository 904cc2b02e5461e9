# A streaming checkpoint of 22d16f27 did not restore into its own tied model

Subject: Training. Rank 2. Fixed.

**Found by** a reading of [the fix for tied weights](streaming-shifts-shared-weights-twice.md), by a model.

**How it showed.** The unchanged program got `CheckpointMismatch`, since the checkpoint records no tie.

**Cause.** That release laid weights that share their memory into the parts under each name.

**Fix.** The restore ties them, and takes the weights and momentum of the first trained name. The file also still restores into the model without the tie.

**Test.** `tests/torch/schemes/test_streaming_ties.py::test_a_checkpoint_of_22d16f27_restores_into_the_tied_model`
