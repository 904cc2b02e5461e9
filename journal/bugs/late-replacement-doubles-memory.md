# An `apply` that begins to replace its arrays after some steps doubles the memory

Subject: Views. Rank 4. Open.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** With ten steps in place first, a founder peaked at 1,684 MiB for a state of 1,024, as with 028297a.

**Cause.** After four steps that replace nothing, the tree's walk is kept, and it holds every array during the next `apply`.

**Mended** for arrays of 4 MiB or more on average. Their walk is never kept, which costs about 4 µs for each array in a step that is read.

**Left.** For smaller arrays that would make steps two or three times slower. A walk that holds its arrays weakly would have to make
every view again, which is most of its cost.

**Test.**
`tests/state/test_turnover.py::test_an_apply_that_begins_to_replace_after_some_steps_keeps_nothing`
