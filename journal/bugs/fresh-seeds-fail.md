# In about one simulated run in 12,000, flipped bits and other faults defeated the audit

Subject: States. Rank 2. Fixed.

**Found by** [50,000 fresh seeds](../fresh-seeds.md) at 2ccecce9. One of the four failures was the product's, and three were the judge's.

| seed | whose fault | cause | fix |
| --- | --- | --- | --- |
| 28040116 | the product's | A joiner applied an update to reach its second witness's step, and was published with no seal. A flip then entered its next `apply` unchecked, and the pair stopped in a tie. | It seals that step before it publishes. |
| 28006263 | the judge's | It gave a restarted worker the seniority of the dead member of that name. | It compares incarnations. |
| 28022494 | the judge's | Two workers each computed the wrong state. One erred while it held only some parts, so the judge counted one author. | A worker that erred during this very pull counts as an author. |
| 28049663 | the judge's | One root stood against one, and the rival left. Stopping with a rescue file is right. | The judge excuses that stop. The error no longer advises the member's checkpoint, which here was the flipped one. |

**What failed.** The first version of the last fix excused a sound worker's stop after any earlier flip inside `apply`, even one that had long been repaired. The rival must now have gone with its wrong state, at or after the worker's last match. A second right copy still fails the run.

**Cost.** Nothing: the root that was just compared with the witness's becomes the seal.

**Tests.** `tests/lab/simulator/test_judge.py` and `test_one_word.py` stage the causes, but for the author's, and `test_past_seeds.py` plays the seeds.
