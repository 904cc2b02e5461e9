# The joiner of a long table of rates copied it every few hundred steps that it played

Subject: Training. Rank 4. Fixed.

**Found by** an independent test of the fixes to training, by a model. It was left by [the fix for tables](table-schedule-crashes-or-stalls-diloco.md).

**How it showed.** With a million rates, a join at step 100,000 took 4.5 to 5.0 s, and 1.5 s at 028297a.

**Cause.** Playing a schedule made a mark in every period, each with a copy of the table, although only the last two are kept.

**Fix.** As the finder proposed, only those two are made. It costs nothing.

**Test.** `tests/torch/schemes/test_inner.py::test_a_joiner_that_plays_a_long_run_copies_its_table_only_twice`
