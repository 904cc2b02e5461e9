# `Lookahead`'s slow weights in float16 followed no sync or restore

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the fixes to training, by a model, as a lead.

**How it showed.** Around `AdamW` on float16 parameters, the slow weights kept the values from before a restore, and pulled the model half way back to them. With an `eps` of 1e-7 or 1e-6, the optimizer could be refused instead.

**Cause.** The squares of the trial's small gradients are 0 in float16, and so is the default `eps`. The trial's weights were not finite, or far off, and so resembled nothing.

**Fix.** A trial in float16 has an `eps` of at least 0.001. Under `Lookahead`, 43 of pytorch-optimizer's 131 optimizers got another verdict than in float32, and now 5 do. None that agreed before differs now.

Larger gradients in the trial were tried first. They made it refuse `Lookahead` around AdaSmooth, and take Conda's moments for copies.

**Cost.** None. An optimizer whose trial is not finite for another reason still shows no copies.

**Test.** `tests/torch/schemes/test_inner.py::test_slow_weights_in_float16_do_not_undo_a_restore`
