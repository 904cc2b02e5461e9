# Flips in different parts of every copy stopped a streaming run

Subject: States. Rank 3. Fixed.

**Found by** an independent test, by a model. At 3bb0b7c a pair stopped after one flip.

**How it showed.** A worker that had found a damaged part served none of its parts. If every other copy was damaged too, all raised
`NotReproducible`, although each part was sound somewhere. If they had already begun their repairs when the last sound worker left, they waited for ever,
and `recover` called the run alive. Their repairs could also have overwritten sound parts, so that `checkpoint.mend` refused their rescue files.

**Fix.** A damaged worker serves its sound parts, and [fetches the damaged one from any copy that has its root](../part-repair.md). Nothing is overwritten until that root matches.

**Test.** `tests/outer/test_part_repair.py`, and `tests/lab/simulator/test_part_repair.py`
