# A spike's rounding error outlasted its clipping

Subject: Training. Rank 2. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** With `clip_norm` and `Quantized`, one gradient of norm 1e6 erased every worker's next 4 steps at 4 bits, and 11 at 2 bits.

**Cause.** The remainder was that of the unclipped gradient. Each time that it was sent, the clipping scaled the whole mean down.

**Fix.** The remainder is multiplied by its step's clipping factor, over the median factor of the last 64 steps, if that is below 1. The factor alone would all but turn off
error feedback in a run that is clipped at every step. A worker that sits a step out now keeps its remainder too.

**Cost.** One more pass over the gradient in a step that is clipped more than usual. In a run that is clipped from its start, the first steps lose some feedback.

**Test.** `tests/torch/schemes/test_clipped_remainder.py`
