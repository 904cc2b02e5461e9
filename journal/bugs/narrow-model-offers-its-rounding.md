# A model of 16 bits offered its own rounding as progress, and lost an offer's

Subject: Training. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** Under plain DiLoCo, or streaming with float32 weights, any mean move of under half a level of bfloat16 was taken back in the next round. Rows that one worker of four trained had moved 0 levels where 10 were due.
With the default precision, untrained weights drifted by 7 levels at 4 bits, and 33 at 2, for every 100 that a neighbor moved.

**Cause.** The model got the group's weights rounded, and its offer was measured from the unrounded ones. Buffers were measured in the same way. And an offer's rounding error lives only in the live weights, where adding the shift rounded it away.

**Fix.** Offers, shifts and buffers' moves are measured from the group's values as the model can hold them. A shift is added to 16 bits with the dither that the synced weights already had.

**Cost.** Nothing with the default precision but one addition for each value. With float32 weights and a narrower model, a sync takes one more copy of the part and three more passes over it.

**Test.** `tests/torch/schemes/test_narrow_models.py`.
