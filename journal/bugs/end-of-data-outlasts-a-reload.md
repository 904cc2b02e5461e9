# A streaming worker ended early if a recovery went back to before the data's end

Subject: Training. Rank 4. Fixed.

**Found by** [the seeded stories](../streaming-books.md), in 2 of 20,000.

**How it showed.** The run had just ended, and was recovered from a survivor that lacked its last steps. Another worker reloaded that state and still left its loop, with an earlier step and without the last batches in its weights.

**Cause.** The news that the data had ended outlasted the reload.

**Fix.** A reload drops that news, and a trainer that had already taken it keeps it only if the new state's data has ended too.

**Test.** `tests/outer/test_books.py::test_a_reload_of_an_unfinished_run_takes_back_the_news_of_the_end`
