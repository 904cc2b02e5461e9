# `sys.exit` or Ctrl-C during `apply` left no rescue file

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A handler of SIGTERM exited during `apply`. The program's last save was refused, and the last copy went unsaved.

**Cause.** Only an `Exception` counted as a failed step.

**Fix.** Any exit from the middle of a step writes the half-stepped state, unless another member is known to stay.

**Cost.** Ctrl-C that hits the last worker in `apply` waits for that file.

**Test.** `tests/worker/test_last_copies.py::test_an_exit_in_the_middle_of_a_step_leaves_a_rescue_file`
