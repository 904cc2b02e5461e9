# A founder whose first arrays were read-only died at its first reload

Subject: States. Rank 3. Fixed.

**Found by.** An independent test of states and joins, by a model.

**How it showed.** `commit` raised "the array is read-only" long after `apply` had replaced it.

**Cause.** The read-only names were noted once, and refused at every load.

**Fix.** They are refused only in a tree's first load, where the caller expects its arrays to be filled. Refusing them
in `found` lost, since such runs train well today. Refusing only arrays that are still in the tree lost too: a frozen
table would still have ended the founder.

**Cost.** None.

**Test.** `tests/state/test_sharing.py::test_a_founder_whose_first_arrays_were_read_only_can_be_loaded`
