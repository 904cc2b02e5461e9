# `pull` named a file that it had itself moved away

Subject: Operators. Rank 3. Fixed.

**Found by** the recorded load of the main job, four times.

**How it showed.** A run had stopped, and its survivors held different steps. `pull` saved the state that most held beside the checkpoint, and reported that file. When it returned, the file was gone.

**Cause.** The same pull then saved a rival with a later step. That superseded the first, which was renamed to an earlier checkpoint, and could have been thinned out.

**Fix.** A rival spares the file that its own pull has just saved. In a bucket nothing is renamed, and the first copy stays among the earlier ones unless `--keep` is 0.

**Test.** The last of `tests/checkpoint/test_salvage.py`.
