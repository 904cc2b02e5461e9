# Workers that were all damaged stopped with no copy on disk

Subject: States. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** Bits flipped in different parts of both workers of a streaming pair. Both stopped, `save` refused, and neither wrote a rescue file.
The run went back to its last checkpoint, although each part had a sound copy.

**Fix.** A damaged worker writes a [rescue file](../rescue-file.md) with its damaged parts marked, when it stops and before it waits for a donor or for the group.
`checkpoint.mend` makes a checkpoint of such files. Workers that can reach each other now [repair each other](flips-in-different-parts-stop-a-pair.md) instead.

**Test.** `tests/outer/test_mending.py`, and `tests/checkpoint/test_mending.py`
