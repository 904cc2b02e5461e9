# With no file left to create, `pull` stopped saving for good

Subject: Operators. Rank 2. Fixed.

**Found by.** An independent test of checkpoints and recovery, by a model.

**How it showed.** Each pull exited 2 beside earlier files that it could have deleted.

**Cause.** The draft was created outside the code that makes room.

**Fix.** If the disk refuses the draft, it is created once the run has answered, with room made for it.

**Cost.** None.

**Test.**
`tests/checkpoint/test_writers.py::test_a_limit_on_the_number_of_files_costs_history_and_not_the_save`
