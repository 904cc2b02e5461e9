# A mask in a trained parameter stopped or ruined a DiLoCo run

Subject: Training. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** An output bias masked some classes with minus infinity. Every worker started again in every round, and 332 of 800 sound samples were skipped.
With a mask of -1e9 under AdamW's decay, streaming's loss ended at over 2,000, against 2.

**Cause.** The move of an infinite weight is NaN. Decay moves a huge one so far that it sets its block's scale, and no quantized level is zero.

**Fix.** `found` refuses a new run with such a parameter by name, and says to keep the mask in a buffer. A huge value is refused only under streaming, if its group has a `weight_decay`, and if it is 5,000 times another value of its block.
Comparing it with the model's median, as at first, refused frequencies in hertz that harm nothing.
Training it would need a level for zero, which changes the rows' format, and a record of which infinities are meant in every check of the weights.

**Cost.** A new run's founder reads its weights once more.

**Test.** `tests/torch/schemes/test_masks.py`.
