# Three plain servers outvoted five

Subject: States. Rank 2. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** Three of eight servers that belong to no group held another state, and 22 of 80 calls of `transfer.pull` returned theirs.

**Cause.** A pull asked three servers, and a fourth if they differed. In a group, the senior member or the next audit corrects that sample. Plain servers have neither.

**Fix.** Every plain server that answers has a vote. Each of them then hashes the step.

**Test.** `tests/transfer/test_plain_majority.py`
