# `sys.exit` with an error leaves no rescue file if the worker is never closed

Subject: Operators. Rank 2. Limit.

**Found by** an independent test, by a model.

**How it shows.** A program with no `with` block and no `close` calls `sys.exit(1)`, and its last steps are in no file. An exception does leave one.

**Cause.** Python gives a function that runs at exit neither the status nor the `SystemExit`. So this end and an orderly one look the same until the interpreter, and with it the state, is gone.

**Why it stays.** A file at every such end would make orderly ends fill the disk. To wrap `sys.exit` would miss `raise SystemExit`, and every module that had imported the name. Neither was built.

**Test.** `tests/known/test_copies.py::test_a_program_with_no_with_block_that_exits_with_an_error_keeps_its_state`
