# Once a sound state had gained an infinity, each pull deleted the one before

Subject: Operators. Rank 2. Fixed.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** With a new mask, every file went beside `FILE`, and only the last stayed.

**Cause.** Such files were taken for ruined, so that they could not crowd out the sound ones.

**Fix.** They have a history of their own, as `-suspect`. Only those with new NaN in a tensor are still dropped.

**Cost.** Up to twice the earlier files. They go first on a full disk.

**Test.**
`tests/checkpoint/test_writers.py::test_a_lasting_infinity_has_a_history_of_its_own`
