# `sys.exit` with an error left no rescue file if the worker was never closed

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A program with no `with` block and no `close` called `sys.exit(1)`, and its last steps were in no file. An exception did leave one.

**Cause.** Python gives a function that runs at exit neither the status nor the `SystemExit`. It was first called a limit, which was wrong: the C library does get the status, only later. To wrap `sys.exit` would miss `raise SystemExit` and `sys.exit(main())`.

**Fix.** The last instruction of the program's outermost frame shows whether it returned. If a `SystemExit` ended it, the last member with an unsaved step writes the file, and a handler of glibc's `on_exit` deletes it if the status is 0. With another C library it stays. Earlier files are thinned against the latest earlier one, since the new one may yet go.

**Cost.** An orderly `sys.exit` with the run's last worker open and unsaved takes as long as one save. A loop of such restarts keeps one file more.

**Test.** `tests/worker/test_exits.py`
