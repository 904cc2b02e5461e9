# With ranks, one SIGTERM ran the program's handler twice

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the fixes to training, by a model.

**How it showed.** One rank entered `commit` with a notice while another was in a step of over 10 s. A handler that exits on a second signal then ended
the program before its `save`.

**Cause.** The rank had told of its notice when the call began. The timer ran every handler, and the end of the call ran them again.

**Fix.** The end of a call skips a handler that has run since the last call, unless a new notice is held. It costs nothing.

**Test.** `tests/torch/test_notice.py::test_one_notice_runs_each_handler_once_though_a_rank_waited_with_it`.
