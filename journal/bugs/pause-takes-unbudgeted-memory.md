# A pause or a long first step took half the state again, which nothing budgeted

Subject: Training. Rank 3. Fixed.

**Found by** two readings of the code, by models, and reproduced on a model of 100 million parameters.

**How it showed.** A streaming trainer that made no commit for a round held a second copy of the synced weights, which is 13.5 GB at 7B. The manual planned for 4.4 GB, and `found` and `join` counted neither.
A host could therefore run out of memory at its first evaluation, or while a joiner compiled its first step. That joiner's first `commit` then added 100 differences, which takes 6 to 11 s at 7B.

**Cause.** The live weights are the synced ones plus the trainer's unsent work, and only `commit` may touch them. So the sync thread keeps a part's old weights whenever the trainer misses its sync.

**Fix.** A joiner that has taken no step has no work to keep. It now keeps no copy, and its first `commit` overwrites those parts just before the optimizer's step. A write to its weights before that commit can therefore be lost, and the manual says so.
`found`, `join` and `standby` now require room for the copy, and for the pages of the state that they have yet to write.
Those pages are asked for only once. The first version asked again after a failed join had written them, and so refused a retry that fitted.

| one 7B part on one busy core, ms | keeping the copy | adding the difference | overwriting |
| --- | --- | --- | --- |
| bfloat16 model | 5 to 6 | 64 to 79 | 16 to 17 |
| float32 model | 5 | 99 to 108 | 12 to 19 |

**What remains.** A pause after the first step still takes the copy. These ways around it were weighed, and not built.

| option | why not |
| --- | --- |
| Overwrite each part that has no unsent step. | In a pause that is only the one or two parts that were just sent. Each would also lose its last offer's rounding error. |
| Keep the sums' rows, at a quarter of the size. | The outer step rounds to bfloat16, so it cannot be undone exactly. Its errors would go out as the trainer's work. |
| Drop the work, and have its batches dealt again. | Each evaluation would then cost up to a round of training. |

**Tests.** `tests/torch/schemes/test_missed_syncs.py`
