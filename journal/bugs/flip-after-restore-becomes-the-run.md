# A bit that flipped between `restore` and `found` became the run's

Subject: States. Rank 2. Fixed.

**Found by.** An independent test of this journal's remarks, by a model.

**How it showed.** A founder restored a checkpoint, and one bit of it flipped before `found`. Two joiners that had restored the same file were overwritten with the flipped value, and nothing was logged.

**Cause.** A founder's state is right by definition, and nothing remembered what the checkpoint had held.

**Fix.** `restore` records a hash and row and column parities of every 4 MiB of each array, and `found` hashes again. Where a slice has changed, the parities name the only bit that could explain that. If undoing it gives the old hash, `found` raises `NotReproducible` with the array and the byte, and a restart restores the file again.

At first every such bit was refused, and an independent test, by a model, found that a program which set one value from 1 to 0.5 could never found its run. A warning for such bits let their flips be trained on. Now they are refused too, and noted in the `handover_folder` or the temporary folder. A program's edit comes again after the next restore, and a flip does not, so the same change passes the second time. Those bits are the sign, the first 12 of the mantissa, a factor of up to 256, and the exponent of a power of two. The record also applied to any state of the process, and now only to the one that was restored.

| option | what is wrong with it |
| --- | --- |
| Refuse any change | Programs set a rate or a new head after a restore. |
| Warn of any change | The run still trains on the flip. |
| Let joiners with `reuse_state` outvote the founder | They would undo the founder's intended changes, and most joiners restore nothing. |
| Undo the bit | If the program did mean it, that is a silent wrong answer. |

At first integers, booleans and arrays under 256 bytes were left out, since programs do change them by one bit. So a flip in a quantized base or a table of indices became the run's. They are now checked too, under the rule for a repeated change.
Only in an array under 256 bytes does a change that may be meant pass at once, since a program that halves a rate or counts its restarts would otherwise be refused at each first start. A count gives another bit each time, so it might never pass.

**What is left.** Such a bit of a small array, or several bits in one slice, still pass for the program's change, since [the rule for changes](../one-rule-for-changes.md) begins at `found`.

**Cost.** One more pass over the state in `restore` and one in `found`, and 0.04% of its size in between. A program whose only edit of a slice is one such bit has to start twice, with a folder that lasts.

**Tests.** `tests/state/test_parity.py`, `tests/worker/test_founding.py::test_a_bit_that_flips_after_a_restore_founds_no_run`
