# An inner optimizer that takes its reference when it is made decays towards a joiner's random start

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the fixes to training, by a model. 028297a does the same.

**How it shows.** An L2-SP optimizer copies the weights in `__init__`. The founder has the pretrained 1.0, and the joiner a random start. With no loss the group's weights go to 0.5 under both DiLoCos,
and nothing is logged. A restore does the same. A program that loads the pretrained weights on every worker is right.

**Cause.** The inner optimizer's state is local, and [a reference is left alone](diloco-moves-reference-weights.md).

**Why it stayed.** Moving references with the model hid this, but gave a wrong optimum to the program that is right, which 028297a trains correctly. So that fix was not undone.

**Tried, and not kept.** Each load filled the reference with the loaded weights. The founder's reference was 1.0, and the optimum 2.0. A second program restored its checkpoint, and ended at:

| it starts from | checkpoint of step | today | with the change |
| --- | --- | --- | --- |
| 0.3 | 0 | 1.3 | 2.0 |
| 0.3 | 200 | 1.3 | 3.0 |
| the pretrained 1.0 | 0 | 2.0 | 2.0 |
| the pretrained 1.0 | 200 | 2.0 | 3.0 |

So it helps only before the first sync, and spoils the program that is right. The founder's reference would have to be in the state, which is another copy of the model in every join and checkpoint. That was not built.

**Fix.** A reference is [declared](../weight-copies.md), and its digest is a setting of the run. A join or a restore with another one is refused before anything is loaded.

**Test.** `tests/torch/schemes/test_weight_copies.py::test_an_optimizer_does_not_decay_towards_a_random_start`.
