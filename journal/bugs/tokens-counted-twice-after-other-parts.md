# `tokens_used` was too high after a change of `parts`

Subject: Training. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** After a restore from three parts to two, a finished run reported 21,333 tokens of 20,000. The samples themselves counted once.

**Cause.** A batch that had reached some of a new part's values was muted there, and still added its whole weight to that part's count.

**Fix.** Each cut of the model divides what the earlier cuts have left of a batch among its parts that lack the batch (`parts.worth`). Counting the values that are not muted was the other option, but parts differ by a value, and a restore may add parameters, so the shares would not add up to one.

**Test.** `tests/data/test_carrying.py::test_each_batch_counts_for_its_tokens_once_under_any_changes_of_the_parts`
