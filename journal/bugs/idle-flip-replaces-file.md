# A bit that flipped in a waiting survivor replaced its own sound checkpoint

Subject: Operators. Rank 1. Fixed.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** The timer saved the same run and step with another root as `FILE`, with status 0.

**Cause.** Other bytes for one step were refused only if the old file was confirmed and the new one not.

**Fix.** Within a run, the first bytes keep the name unless more workers vouch for the others.

**Cost.** A correction by as many witnesses needs a rename.

**Test.**
`tests/checkpoint/test_retention.py::test_a_copy_that_has_changed_at_one_step_takes_the_name_only_with_more_witnesses`
